package org.reachline.tools.bench;

import com.google.common.math.BigIntegerMath;
import java.io.IOException;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Another model checker, as commands that run in a folder of their own. Spaces separate a command's words. */
interface PeerChecker {
    int SMALLEST_TABLE_BITS = 16;

    String name();

    /** Returns the programs that must be on the PATH. */
    List<String> programs();

    /** Writes the peer's input into the folder, or throws {@link IllegalArgumentException} with the reason why there is none. */
    void translate(Path model, ComparedAnswer answer, Path folder) throws IOException;

    /** Returns the commands that come first, and are not timed. */
    default List<String> preparation(ComparedAnswer answer) {
        return List.of();
    }

    /** Returns the search, and others to try if it fails. Only the one that succeeds is timed. */
    List<String> searches(ComparedAnswer answer);

    /** Returns the pattern of the result in a search's output. */
    Pattern result();

    boolean agrees(MatchResult result, ComparedAnswer answer);

    /** Returns the size of a hash table with at least 1.6 slots a state. A peer is told it, and so never has to guess. */
    static int tableBits(ComparedAnswer answer) {
        BigInteger slots = answer.states().shiftLeft(3).divide(BigInteger.valueOf(5));
        return Math.max(SMALLEST_TABLE_BITS, BigIntegerMath.log2(slots, RoundingMode.CEILING));
    }
}

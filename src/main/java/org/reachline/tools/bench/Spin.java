package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.tools.translate.PromelaWriter;

/**
 * Spin's exact search, whose states are compared. An untimed net is searched breadth first, on all cores. A timed one is
 * searched depth first, since the other way also stores the moments within each wait. Not thread-safe.
 */
final class Spin implements PeerChecker {
    private static final Pattern STATES =
            Pattern.compile("(?s)\\A(?!.*not completed).*errors: 0\\s+(\\S+) states, stored");
    private static final int MOST_DEPTH = 100_000_000;

    private final int cores;
    private long[] clockStops = {};

    Spin(int cores) {
        this.cores = cores;
    }

    @Override
    public String name() {
        return "Spin";
    }

    @Override
    public List<String> programs() {
        return List.of("spin", "gcc");
    }

    @Override
    public void translate(Path file, ComparedAnswer answer, Path folder) throws IOException {
        checkArgument(answer.states().bitLength() < Integer.SIZE, "it would have to store over 2e9 states");
        Model model = ModelReader.read(file);
        Files.writeString(folder.resolve("net.pml"), PromelaWriter.write(model));
        clockStops = model.configurations().getFirst().clockStops();
    }

    @Override
    public List<String> preparation(ComparedAnswer answer) {
        // The parallel search clears all its memory first, so it gets little more than it needs.
        long mebibytes = 256 + ((answer.states().longValue() * (clockStops.length + 128)) >> 20);
        String search = isTimed() ? "-DNOCOMP -DSFH" : cores == 1 ? "-DBFS" : "-DBFS_PAR -DNO_HC -DMEMLIM=" + mebibytes;
        return List.of(
                "spin -a net.pml",
                "gcc -w -O2 -march=native -DSAFETY -DNOREDUCE -DNOBOUNDCHECK -DNOFAIR " + search + " -o pan pan.c");
    }

    @Override
    public List<String> searches(ComparedAnswer answer) {
        // With -b, a search that is cut off at its depth ends with an error, and not with too few states.
        String search =
                "./pan -E -n -b -w" + PeerChecker.tableBits(answer) + (isTimed() || cores == 1 ? "" : " -u" + cores);
        long states = answer.states().longValue();
        return LongStream.of(states, 4 * states)
                .map(depth -> Math.clamp(depth, 10_000, MOST_DEPTH))
                .distinct()
                .mapToObj(depth -> search + " -m" + depth)
                .toList();
    }

    @Override
    public Pattern result() {
        return STATES;
    }

    /** Spin prints only eight digits. */
    @Override
    public boolean agrees(MatchResult states, ComparedAnswer answer) {
        return new BigDecimal(states.group(1))
                        .compareTo(new BigDecimal(answer.states(), new MathContext(8, RoundingMode.HALF_EVEN)))
                == 0;
    }

    private boolean isTimed() {
        return Arrays.stream(clockStops).anyMatch(stop -> stop > 0);
    }
}

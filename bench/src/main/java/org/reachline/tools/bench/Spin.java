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
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.tools.translate.PromelaWriter;

/**
 * Spin's exact search, whose states are compared. An untimed net is searched breadth first, on all cores. A timed one is
 * searched depth first, since the other way also stores the moments within each wait. Not thread-safe.
 */
final class Spin implements PeerChecker {
    private static final Pattern STATES =
            Pattern.compile("(?s)\\A(?!.*(?:not completed|states lost)).*errors: 0\\s+(\\S+) states, stored");
    private static final int MOST_DEPTH = 100_000_000;

    private final int cores;
    private boolean timed;
    private int stateBytes;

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
        Configuration net = model.configurations().getFirst();
        timed = Arrays.stream(net.clockStops()).anyMatch(stop -> stop > 0);
        stateBytes = Long.BYTES
                * Math.ceilDiv(12 + net.places().size() + net.transitions().size() / Byte.SIZE, Long.BYTES);
    }

    @Override
    public List<String> preparation(ComparedAnswer answer) {
        String search = timed ? "-DNOCOMP -DSFH" : cores == 1 ? "-DBFS" : parallelOptions(answer);
        return List.of(
                "spin -a net.pml",
                "gcc -w -O2 -march=native -DSAFETY -DNOREDUCE -DNOBOUNDCHECK -DNOFAIR " + search + " -o pan pan.c");
    }

    @Override
    public List<String> searches(ComparedAnswer answer) {
        // With -b, a search that is cut off at its depth ends with an error, and not with too few states.
        String search =
                "./pan -E -n -b -w" + PeerChecker.tableBits(answer) + (timed || cores == 1 ? "" : " -u" + cores);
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

    /** The parallel search clears its table first, so that is kept small. A slot holds a quarter of VECTORSZ. */
    private String parallelOptions(ComparedAnswer answer) {
        long tableBytes = (stateBytes + 16L) << PeerChecker.tableBits(answer);
        long queueBytes = (stateBytes + 64L) * answer.states().longValue();
        return "-DBFS_PAR -DNO_HC -DVECTORSZ=%s -DMEMLIM=%s"
                .formatted(4 * stateBytes, 256 + ((tableBytes + queueBytes) >> 20));
    }
}

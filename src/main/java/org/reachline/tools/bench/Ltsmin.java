package org.reachline.tools.bench;

import com.google.common.base.Splitter;
import com.google.common.math.LongMath;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * Runs LTSmin, found on the PATH, on as many cores as Reachline had: its multi-core tool beside a local check, and its
 * distributed one, over TCP on loopback, beside node processes.
 */
record Ltsmin(boolean distributed, int cores) {
    private static final Pattern COUNTS =
            Pattern.compile("(?:Explored|state space has \\d+ levels) (\\d+) states (\\d+) transitions");
    private static final int SMALLEST_TABLE_BITS = 20;

    /** What LTSmin counted, and what that cost. */
    record Run(BigInteger states, BigInteger edges, Usage usage) {
        boolean agreesWith(ComparedAnswer answer) {
            return states.equals(answer.states()) && edges.equals(answer.edges());
        }
    }

    String name() {
        return "LTSmin " + (distributed ? "distributed" : "multi-core") + " on " + cores + " cores";
    }

    /** Returns why LTSmin cannot be run on this model, or nothing if it can. */
    Optional<String> obstacle(Path model) {
        if (!model.toString().endsWith(".pnml") && !model.toString().endsWith(".pnml.gz")) {
            return Optional.of("LTSmin is left out: it reads only PNML");
        }
        return (distributed ? Stream.of("pnml2lts-dist", "mpirun") : Stream.of("pnml2lts-mc"))
                .filter(program -> !isOnPath(program))
                .findFirst()
                .map(program -> "LTSmin is missing: no " + program + " on the PATH");
    }

    /** Explores the net, with a table that is sized for {@code states}. */
    Run explore(Path model, long states) throws IOException {
        Path net = Files.createTempFile("reachline-bench", ".pnml");
        try {
            try (InputStream file = Files.newInputStream(model);
                    InputStream in = model.toString().endsWith(".gz") ? new GZIPInputStream(file) : file) {
                Files.copy(in, net, StandardCopyOption.REPLACE_EXISTING);
            }
            TimedRun run = run(distributed ? distributedCommand() : multiCoreCommand(states, 2), net);
            if (run.exitCode() != 0 && !distributed) {
                // Some nets need as many inner nodes as roots. Only the run that fits is timed.
                run = run(multiCoreCommand(states, 0), net);
            }
            Matcher counts = COUNTS.matcher(run.text());
            // With a full table LTSmin still prints a count, of the states that fitted.
            if (run.exitCode() != 0 || !counts.find()) {
                throw new IOException(name() + " failed with exit code " + run.exitCode() + ":\n" + run.text());
            }
            return new Run(new BigInteger(counts.group(1)), new BigInteger(counts.group(2)), run.usage());
        } finally {
            Files.deleteIfExists(net);
        }
    }

    private String multiCoreCommand(long states, int ratioBits) {
        int tableBits = Math.max(SMALLEST_TABLE_BITS, LongMath.log2(states + states * 3 / 5, RoundingMode.CEILING));
        return "pnml2lts-mc --threads=" + cores + " --state=tree --strategy=bfs -s" + tableBits + " --ratio="
                + ratioBits;
    }

    private String distributedCommand() {
        return "mpirun --allow-run-as-root -np " + cores + " --host localhost:" + cores + " --bind-to none"
                + " --mca btl self,tcp --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo pnml2lts-dist --mpi";
    }

    private static TimedRun run(String command, Path net) throws IOException {
        List<String> words = new ArrayList<>(Splitter.on(' ').splitToList(command));
        words.add(net.toString());
        return TimedRun.of(new ProcessBuilder(words).redirectErrorStream(true), List.of());
    }

    private static boolean isOnPath(String program) {
        return Splitter.on(File.pathSeparatorChar)
                .splitToStream(System.getenv().getOrDefault("PATH", ""))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }
}

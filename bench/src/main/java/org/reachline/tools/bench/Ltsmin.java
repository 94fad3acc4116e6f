package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/** One of LTSmin's tools. Its states are compared, and its edges if it counts them. */
record Ltsmin(Tool tool, int cores) implements PeerChecker {
    private static final Pattern COUNTS = Pattern.compile(
            "(?:Explored|state space has (?:\\d+ levels|precisely)) (\\d+) states(?: (\\d+) transitions)?");
    private static final int SMALLEST_TREE_BITS = 20;

    /** The distributed tool talks over TCP on loopback, as node processes do. The symbolic one uses Sylvan, and no one order of places suits it on all nets. */
    enum Tool {
        MULTI_CORE,
        DISTRIBUTED,
        SYMBOLIC,
        SYMBOLIC_REORDERED
    }

    @Override
    public String name() {
        return switch (tool) {
            case MULTI_CORE, DISTRIBUTED -> "LTSmin";
            case SYMBOLIC -> "symbolic LTSmin";
            case SYMBOLIC_REORDERED -> "symbolic LTSmin with reordering";
        };
    }

    @Override
    public List<String> programs() {
        return switch (tool) {
            case MULTI_CORE -> List.of("pnml2lts-mc");
            case DISTRIBUTED -> List.of("pnml2lts-dist", "mpirun");
            case SYMBOLIC, SYMBOLIC_REORDERED -> List.of("pnml2lts-sym");
        };
    }

    @Override
    public void translate(Path model, ComparedAnswer answer, Path folder) throws IOException {
        checkArgument(
                model.toString().endsWith(".pnml") || model.toString().endsWith(".pnml.gz"), "it reads only PNML");
        try (InputStream file = Files.newInputStream(model);
                InputStream in = model.toString().endsWith(".gz") ? new GZIPInputStream(file) : file) {
            Files.copy(in, folder.resolve("net.pnml"));
        }
    }

    @Override
    public List<String> searches(ComparedAnswer answer) {
        return switch (tool) {
            case MULTI_CORE -> {
                String search = "pnml2lts-mc --threads=%s --state=tree --strategy=bfs -s%s"
                        .formatted(cores, Math.max(SMALLEST_TREE_BITS, PeerChecker.tableBits(answer)));
                // Some nets need as many inner nodes as roots.
                yield List.of(search + " --ratio=2 net.pnml", search + " --ratio=0 net.pnml");
            }
            case DISTRIBUTED ->
                List.of(
                        "mpirun --allow-run-as-root -np " + cores + " --host localhost:" + cores + " --bind-to none"
                                + " --mca btl self,tcp --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo pnml2lts-dist --mpi net.pnml");
            // Lace's default queue takes seconds to clear.
            case SYMBOLIC, SYMBOLIC_REORDERED ->
                List.of("pnml2lts-sym --lace-workers=" + cores
                        + " --lace-dqsize=1000000 --vset=lddmc --saturation=sat --precise net.pnml"
                        + (tool == Tool.SYMBOLIC ? "" : " -rbcm"));
        };
    }

    @Override
    public Pattern result() {
        return COUNTS;
    }

    @Override
    public boolean agrees(MatchResult counts, ComparedAnswer answer) {
        return new BigInteger(counts.group(1)).equals(answer.states())
                && (counts.group(2) == null
                        || answer.edges() == null
                        || new BigInteger(counts.group(2)).equals(answer.edges()));
    }
}

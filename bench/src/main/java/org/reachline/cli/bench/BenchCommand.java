package org.reachline.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.cli.Main;
import org.reachline.cli.ModuleCommand;
import org.reachline.cli.exit.ExitCode;
import org.reachline.platform.time.Durations;
import org.reachline.tools.bench.AnswerAudit;
import org.reachline.tools.bench.FaultPlan;
import org.reachline.tools.bench.LeaderBench;
import org.reachline.tools.bench.ModelBench;
import org.reachline.tools.bench.NightBench;
import org.reachline.tools.bench.NodeFault;
import org.reachline.tools.bench.PastNights;
import org.reachline.tools.bench.PeerPlan;
import org.reachline.tools.bench.SavedAnswers;
import org.reachline.tools.bench.Setup;
import org.reachline.tools.bench.ShortJobBench;
import org.reachline.tools.generate.family.LineClass;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Times the product. The last line is the summary; exit code 1 means a wrong answer, and 3 a missing one. */
@Command(
        name = "bench",
        description = "Time a night or one large model, and check the answers.",
        footer = BenchNotes.BENCH)
public final class BenchCommand implements ModuleCommand {
    @Spec
    private CommandSpec spec;

    /** Where the checks run and what their answers are compared with. */
    static final class Common {
        @Option(names = "--cluster", paramLabel = "FILE", description = "Run on this cluster, with its store as it is.")
        private @Nullable Path cluster;

        @Option(
                names = "--nodes",
                paramLabel = "N",
                description = "Run on N node processes, started here for the purpose.")
        private int nodes;

        @Option(
                names = "--threads",
                paramLabel = "N",
                description = "For a local check, or for each node that is started.")
        private @Nullable Integer threads;

        @Option(
                names = "--memory",
                paramLabel = "SIZE",
                description = "For a local check, or for each node that is started.")
        private @Nullable String memory;

        @Option(
                names = "--launcher",
                paramLabel = "FILE",
                description = "Time another copy of reachline instead of this one.")
        private @Nullable Path launcher;

        @Option(
                names = "--answers",
                paramLabel = "FILE",
                description = "Saved answers to compare with. Default for a night: answers.jsonl in its folder.")
        private @Nullable Path answers;

        @Option(names = "--save", description = "Add the answers that the file lacks, for later runs to compare with.")
        private boolean save;

        @Option(
                names = "--with",
                paramLabel = "OPTION",
                description = "A further option for check, as in --with=--spread=16.")
        private List<String> checkOptions = new ArrayList<>();

        Setup setup() {
            Path program = launcher == null ? Main.launcher() : launcher;
            return new Setup(
                    List.of(program.toAbsolutePath().toString()), cluster, nodes, threads, memory, checkOptions);
        }

        SavedAnswers savedAnswers(@Nullable Path byDefault) throws IOException {
            if (answers != null) {
                return SavedAnswers.read(answers, save);
            }
            checkArgument(byDefault != null || !save, "--save needs --answers FILE");
            return byDefault != null && (save || Files.exists(byDefault))
                    ? SavedAnswers.read(byDefault, save)
                    : SavedAnswers.none();
        }
    }

    /** What happens to a node meanwhile. */
    static final class Fault {
        @Option(
                names = "--fault",
                paramLabel = "KIND",
                description = "Do this to a node on this machine: half, slow, stutter, stop or kill.")
        private @Nullable NodeFault kind;

        @Option(names = "--fault-after", paramLabel = "DURATION", description = "When. Default: 15s.")
        private Duration after = Duration.ofSeconds(15);

        @Option(
                names = "--fault-node",
                paramLabel = "NAME",
                description = "To this node, or to the 'leader'. Default: the fullest other node.")
        private @Nullable String node;

        FaultPlan plan() {
            return new FaultPlan(kind, after, node);
        }
    }

    @Command(
            name = "night",
            description = "Time a night of revisions, such as 'generate night' writes.",
            footer = BenchNotes.NIGHT)
    int night(
            @Parameters(index = "0", paramLabel = "DIR", description = "The night's folder.") Path night,
            @Option(
                            names = "--start",
                            paramLabel = "HOW",
                            defaultValue = "warm",
                            description = "warm (the default), cold or no-reuse.")
                    NightBench.Start start,
            @Option(names = "--revisions", paramLabel = "N", description = "Only the first N.")
                    Optional<Integer> revisions,
            @Option(
                            names = "--class",
                            paramLabel = "CLASS",
                            split = ",",
                            description = "Time these classes, each apart: loose, shared, slow.")
                    @Nullable
                    List<LineClass> classes,
            @Mixin Common common)
            throws IOException {
        NightBench bench = new NightBench(
                night, start, common.setup(), common.savedAnswers(night.resolve("answers.jsonl")), out());
        return exitCode(bench.run(revisions.orElse(Integer.MAX_VALUE), Objects.requireNonNullElse(classes, List.of())));
    }

    @Command(
            name = "model",
            description = "Time one model from an empty store, beside other model checkers on the PATH.",
            footer = BenchNotes.MODEL)
    int model(
            @Parameters(index = "0", paramLabel = "MODEL", description = "A .tnces or .pnml file.") Path model,
            @Option(
                            names = "--repeats",
                            paramLabel = "N",
                            defaultValue = "1",
                            description = "Run each tool N times, in turn. Default: 1.")
                    int repeats,
            @Option(names = "--reuse", description = "Time the default check, and not one with --no-reuse.")
                    boolean reuse,
            @Option(
                            names = "--peer",
                            paramLabel = "NAME",
                            split = ",",
                            defaultValue = "ltsmin",
                            description = "ltsmin (the default), ltsmin-symbolic, greatspn, spin or tchecker.")
                    List<PeerPlan.Kind> peers,
            @Option(
                            names = "--peer-limit",
                            paramLabel = "DURATION",
                            defaultValue = "0",
                            description = "Stop a peer's search after so long. Needs 'timeout' on the PATH.")
                    Duration peerLimit,
            @Option(names = "--no-peer", description = "Leave all peers out.") boolean noPeer,
            @Mixin Fault fault,
            @Mixin Common common)
            throws IOException, InterruptedException {
        return exitCode(new ModelBench(model, common.setup(), common.savedAnswers(null), out())
                .run(
                        repeats,
                        reuse,
                        new PeerPlan(noPeer ? List.of() : peers, (int) Math.ceil(Durations.toSeconds(peerLimit))),
                        fault.plan()));
    }

    @Command(
            name = "short-jobs",
            description = "Time small jobs, one a second, behind a night of many owners.",
            footer = BenchNotes.SHORT_JOBS)
    int shortJobs(
            @Parameters(index = "0", paramLabel = "DIR", description = "The night's folder.") Path night,
            @Option(names = "--jobs", paramLabel = "N", defaultValue = "60", description = "How many. Default: 60.")
                    int jobs,
            @Option(
                            names = "--modules",
                            paramLabel = "N",
                            description = "Add N unused modules of 100 bytes to each job's model.")
                    int modules,
            @Mixin Fault fault,
            @Mixin Common common)
            throws IOException, InterruptedException {
        return exitCode(new ShortJobBench(night, modules, common.setup(), out()).run(jobs, fault.plan()));
    }

    @Command(
            name = "leader",
            description = "Measure a leader's scheduling thread, with nodes whose tasks only sleep.",
            footer = BenchNotes.LEADER)
    void leader(
            @Option(
                            names = "--nodes",
                            paramLabel = "N",
                            defaultValue = "1000",
                            description = "How many. Default: 1000.")
                    int nodes,
            @Option(
                            names = "--jobs",
                            paramLabel = "N",
                            defaultValue = "3000",
                            description = "How many, of eight tasks each. Default: 3000.")
                    int jobs,
            @Option(
                            names = "--after",
                            paramLabel = "DIR",
                            description =
                                    "First fill the catalog with nights of as many jobs, made from this night's revisions.")
                    @Nullable
                    Path night,
            @Option(
                            names = "--nights",
                            paramLabel = "N",
                            defaultValue = "30",
                            description = "How many, with --after. Default: 30.")
                    int nights)
            throws IOException, InterruptedException {
        new LeaderBench(List.of(Main.launcher().toAbsolutePath().toString()), out())
                .run(nodes, jobs, night == null ? Optional.empty() : Optional.of(new PastNights(night, nights, out())));
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }

    private static int exitCode(AnswerAudit audit) {
        if (audit.foundMissing()) {
            return ExitCode.NO_VERDICT;
        }
        return audit.foundWrong() ? ExitCode.FOUND : ExitCode.CLEAN;
    }
}

package org.reachline.audit;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code scripts/audit}. Exits with 0 if every promise was kept, and 1 if not. */
@CommandLine.Command(name = "audit", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class Audit implements Callable<Integer> {
    private static final WorkloadGenerator.Size SIZE = new WorkloadGenerator.Size(60, 200_000, 25_000_000, 3, 3);
    private static final WorkloadGenerator.Size SMALL = new WorkloadGenerator.Size(6, 50_000, 2_000_000, 1, 1);

    enum Step {
        RUN,
        PREPARE,
        RECORD,
        JUDGE
    }

    @Parameters(index = "0", paramLabel = "STEP", description = "run, or one of its steps: prepare, record, judge.")
    private Step step;

    @Parameters(index = "1", paramLabel = "DIR", description = "For the record and the logs.")
    private Path folder;

    @Option(names = "--launcher", required = true, description = "The reachline to audit.")
    private Path launcher;

    @Option(
            names = "--workload",
            description = "The models and their answers, generated if missing. Default: DIR/workload.")
    private Path workloadFolder;

    @Option(names = "--seed", description = "Of the models, the clients and the faults.")
    private long seed = 1;

    @Option(names = "--faults", description = "For run.")
    private int faults = 200;

    @Option(
            names = "--early-faults",
            description =
                    "For run: further ones before the rush, while nodes help with exports and groups are resized.")
    private int earlyFaults = 75;

    @Option(
            names = "--upgrade-faults",
            description = "For run: further ones at first, while long jobs run and the nodes are upgraded.")
    private int upgradeFaults = 40;

    @Option(
            names = "--upgrade-from",
            description = "For run: the installed launcher that nodes start on. Default: a marked copy of this build.")
    private Path firstLauncher;

    @Option(names = "--small", description = "Fewer and smaller models, for a machine of under eight cores.")
    private boolean small;

    @Option(names = "--only", split = ",", paramLabel = "FAULT", description = "For run: ${COMPLETION-CANDIDATES}.")
    private List<Fault> only = List.of();

    @Option(names = "--nodes", description = "For run: at least 4. From 8 on, five are members.")
    private int nodes = 8;

    @Option(names = "--isolated", hidden = true)
    private boolean isolated;

    @Option(names = "--cluster", description = "For record: the connection file of a cluster without jobs.")
    private Path connectionFile;

    @Option(
            names = "--reference",
            description =
                    "A folder with tnces.py and properties.py, to replay the traces and judge some revisions there too.")
    private Path reference;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Audit())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
        if (step == Step.RUN && !Clock.canBeSet()) {
            System.err.println("Without a C compiler there are no wrong clocks.");
        }
        Command reachline = Command.of(launcher);
        Path models = (workloadFolder == null ? folder.resolve("workload") : workloadFolder).toAbsolutePath();
        Workload workload = Files.exists(models) ? Workload.open(models) : generate(reachline, models);
        var trial = new Trial(reachline, workload, folder.toAbsolutePath(), seed);
        return switch (step) {
            case PREPARE -> 0;
            case RECORD -> {
                trial.recordClients(requireNonNull(connectionFile, "--cluster"), clients -> {
                    clients.startGraphsAndTokens();
                    clients.startLongJobs();
                    clients.startLongSearches();
                    clients.startRush();
                    awaitStopFile();
                });
                yield 0;
            }
            case JUDGE -> judge(trial, List.of());
            case RUN -> {
                Machines machines = isolated ? new Machines.Isolated() : new Machines.Shared();
                List<Fault> kinds = Fault.possibleOn(machines).stream()
                        .filter(fault -> only.isEmpty() || only.contains(fault))
                        .toList();
                checkArgument(!kinds.isEmpty(), "None of these faults can be done here");
                AuditVerdict ofFaults = trial.recordUnderFaults(
                        machines,
                        nodes,
                        upgradeFaults == 0 ? reachline : firstBuild(),
                        kinds,
                        new Trial.FaultCounts(upgradeFaults, earlyFaults, faults));
                System.out.println(ofFaults.summary());
                yield judge(trial, ofFaults.breaches());
            }
        };
    }

    private Workload generate(Command reachline, Path models)
            throws IOException, InterruptedException, ExecutionException {
        var generator = new WorkloadGenerator(reachline, models, small ? SMALL : SIZE, seed);
        if (!small) {
            generator.addLargePlant();
        }
        generator.addLongJobs(scripts().resolve("../examples/factory"), small ? 4 : 12);
        int randomModels = small ? 10 : 30;
        secondOpinion("draw", models).run("--first", seed * randomModels, "--count", randomModels);
        return generator.generate();
    }

    private Command firstBuild() throws IOException, InterruptedException {
        Path first = firstLauncher == null ? OtherBuild.of(launcher, folder.resolve("first-build")) : firstLauncher;
        return Command.of(first.toAbsolutePath());
    }

    private static Path scripts() {
        return Path.of(System.getProperty("audit.scripts"));
    }

    private Command secondOpinion(String task, Path models) {
        Command script = Command.of(scripts().resolve("second-opinion"), task, models);
        return reference == null ? script : script.with("--reference", reference);
    }

    private void awaitStopFile() throws InterruptedException {
        while (!Files.exists(folder.resolve("stop"))) {
            Thread.sleep(Duration.ofMillis(200));
        }
    }

    private int judge(Trial trial, List<Breach> stalls) throws IOException, InterruptedException, ExecutionException {
        AuditVerdict verdict = trial.judge(trial.readRecord());
        var breaches = new ArrayList<>(stalls);
        breaches.addAll(verdict.breaches());
        Command.Output opinion = secondOpinion("judge", trial.workload().folder())
                .attempt("--traces", trial.traces().resolve(Replays.CLAIMS));
        if (opinion.exitCode() == 0) {
            System.out.print(opinion.out());
        } else {
            breaches.add(new Breach(Breach.Promise.RIGHT_ANSWER, opinion.out() + opinion.error()));
        }
        breaches.forEach(breach -> System.out.println(breach.promise() + " " + breach.evidence()));
        System.out.println(verdict.summary());
        System.out.println(breaches.isEmpty() ? "Every promise was kept" : "FAILED: " + breaches.size() + " breaches");
        return breaches.isEmpty() ? 0 : 1;
    }
}

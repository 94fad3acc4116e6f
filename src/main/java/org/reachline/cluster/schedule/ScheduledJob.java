package org.reachline.cluster.schedule;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.jobs.JobNotes;
import org.reachline.cluster.jobs.LedgerEntry;
import org.reachline.cluster.policy.FruitlessWork;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.model.task.VerdictsSoFar;

/** An unfinished job. What it has asked for outlives its driver. */
final class ScheduledJob {
    /** A driver asks for all tasks that it may need as soon as it has looked for their answers in the store. */
    private static final long ASKING_MILLIS = 60_000;

    /** Once a job's tasks under way have taken so much processor time, the deciders add only a fraction to it. */
    private static final long LONG_COUNT_MILLIS = 60_000;

    /** A count that has had less has mostly waited for its turn. */
    private static final long LASTING_COUNT_MILLIS = 3_000;

    /** A model with a finding often keeps its deciders at work until its driver cuts them off, which is after this long. */
    static final long FAULTY_MODEL_MILLIS = 60_000;

    /** Its driver lacks at most this much of its processor time, or a twentieth. */
    private static final long LEAST_TOLD_MILLIS = 1_000;

    private static final int TOLD_PER_UNTOLD = 20;

    /** The catalog lacks no restart, and at most this much of its processor time and waiting together, or a tenth of what it has. */
    private static final long LEAST_KEPT_MILLIS = 30_000;

    private static final int KEPT_PER_UNKEPT = 10;

    /** The first copy tells a later leader when it started. A shorter job is not worth that write. */
    private static final long FIRST_KEPT_MILLIS = 5_000;

    final LedgerEntry entry;
    final JobOwner owner;
    final Set<AwaitedTask> awaited = new LinkedHashSet<>();

    final CrashAttribution suspicion = new CrashAttribution();

    /** All the work for it since one of its counts has gained something. */
    final FruitlessWork counting = new FruitlessWork();

    @Nullable
    WorkerHost driver;

    /** Whether its files are small. Null until that matters, since it takes reading them. */
    @Nullable
    Boolean small;

    /** Whether it was submitted in this lead, so that no node can have it from an earlier one. */
    boolean ofThisLead;

    /** How many drivers it has been given in this lead. */
    int drives;

    long drivenAtMillis;

    /** What its files take on its node, packed and unpacked. It is 0 for a driver that an earlier leader has chosen. */
    long fileBytes;

    /** What its models take of its node's heap, or 0 if none has been read. */
    private long modelBytes;

    /** Whether its present driver has read a model. */
    boolean isRead;

    /** When its node was last asked whether it still drives it. */
    long calledAtMillis;

    /** Since when it has been past its time limit with no node that may drive it. */
    OptionalLong overdueSinceMillis = OptionalLong.empty();

    /** Whether it has been given a driver past its time limit. */
    boolean wasDrivenOverdue;

    /** When its driver last said or was told anything. */
    long activeAtMillis;

    /** Whether a task has ended since that was last looked at. */
    boolean hasNews;

    /** Completes once all rulings that its drivers have reported are durable. If some could not be kept, it shows no further verdicts. */
    CompletableFuture<Void> lastShowing = CompletableFuture.completedFuture(null);

    /** What its drivers have last said of its verdicts. */
    private @Nullable VerdictsSoFar verdicts;

    /** It counts from the job's first driver. */
    JobAccount account = new JobAccount(JobCost.startedAt(0));

    long answeredStates;
    int endedTasks;

    /** The runs that its present driver has asked for. */
    private final Set<String> asked = new HashSet<>();

    private long toldCpuMillis;
    private long keptMillis;
    private int keptRestarts;
    private long askedAtMillis;
    private long driverNumber;

    private record Names(String subject, List<String> claims) {}

    /** By the run, since jobs that share one may name it and its claims differently. */
    private final Map<String, Names> names = new HashMap<>();

    ScheduledJob(LedgerEntry entry, JobOwner owner) {
        this.entry = entry;
        this.owner = owner;
    }

    String id() {
        return entry.job().id();
    }

    long sequence() {
        return entry.job().sequence();
    }

    /** Names its latest driver. */
    DriverId driverId() {
        return new DriverId(id(), driverNumber);
    }

    void driveOn(WorkerHost host, long number, long nowMillis) {
        driver = host;
        driverNumber = number;
        calledAtMillis = nowMillis;
        drives++;
        overdueSinceMillis = OptionalLong.empty();
        drivenAtMillis = nowMillis;
        activeAtMillis = nowMillis;
        asked.clear();
        isRead = false;
    }

    void weigh(long bytes, long roomBytes) {
        modelBytes = bytes;
        owner.lastModelBytes = bytes;
        isRead = true;
        requireNonNull(driver).roomForModels = roomBytes;
    }

    /** Returns what its models take, or are likely to. */
    long modelBytes() {
        return modelBytes > 0 ? modelBytes : owner.lastModelBytes;
    }

    /** One leader lets a job's driver and runs risk the catalog, and no later one, which might else be ended in its turn. */
    void seekLastResort(Fleet fleet, JobNotes notes) {
        BooleanSupplier asking = () -> notes.spendLastResort(id());
        suspicion.seekLastResort(fleet, asking);
        awaited.forEach(task -> task.runs().forEach(run -> run.suspicion.seekLastResort(fleet, asking)));
    }

    void noteAsk(String run, long nowMillis) {
        asked.add(run);
        isRead = true;
        askedAtMillis = nowMillis;
    }

    /** Returns the speculative tasks that only an earlier driver has asked for. The present one cannot withdraw from them. */
    List<AwaitedTask> leftovers(long nowMillis) {
        if (driver == null || asked.isEmpty() || nowMillis - askedAtMillis < ASKING_MILLIS) {
            return List.of();
        }
        return awaited.stream()
                .filter(task -> !task.confirmed && !asked.contains(task.name()))
                .toList();
    }

    void reply(LeaderOrder.Reply reply) {
        hasNews = true;
        tellCost();
        if (driver != null) {
            driver.send(reply);
        }
    }

    /**
     * Whether its driver's copy of the cost has fallen too far behind. That is brought up to date whenever a task ends, which is
     * enough unless the job may end before its tasks do.
     */
    boolean driverLacksCost() {
        CheckOptions options = entry.job().options();
        boolean mayEndFirst = options.timeLimitMillis() > 0
                || options.failFast()
                || awaited.stream().anyMatch(task -> task.spec.decides());
        return mayEndFirst
                && account.cost().cpuMillis() - toldCpuMillis
                        > Math.max(LEAST_TOLD_MILLIS, toldCpuMillis / TOLD_PER_UNTOLD);
    }

    void tellCost() {
        toldCpuMillis = account.cost().cpuMillis();
        if (driver != null) {
            driver.send(new LeaderOrder.Charged(id(), account.cost()));
        }
    }

    /** Has its cost outlast the loss of its driver together with the leader. */
    void keepCostIfDue(JobNotes notes) {
        JobCost cost = account.cost();
        long spentMillis = cost.cpuMillis() + cost.waitingMillis();
        long dueMillis =
                keptMillis == 0 ? FIRST_KEPT_MILLIS : Math.max(LEAST_KEPT_MILLIS, keptMillis / KEPT_PER_UNKEPT);
        if (cost.restarts() > keptRestarts || spentMillis - keptMillis > dueMillis) {
            keptMillis = spentMillis;
            keptRestarts = cost.restarts();
            notes.keepCost(id(), cost);
        }
    }

    /** Takes what an earlier leader has shown. */
    void recall(VerdictsSoFar shown) {
        verdicts = shown;
    }

    /** Deciders that are expected to be long start early enough not to end the night alone. See {@code journal/the-night-on-machines.md}. */
    void noteVerdicts(VerdictsSoFar known) {
        verdicts = known;
        account.noteAdvance();
        if (isFaulty()) {
            awaited.stream()
                    .filter(task -> task.spec.decides() && !task.spec.onlyWalks())
                    .forEach(task -> task.expectAtLeast(FAULTY_MODEL_MILLIS));
        }
    }

    /** Whether it wants only verdicts, and has a finding. */
    boolean isFaulty() {
        return verdicts != null
                && verdicts.failed() > 0
                && entry.job().options().verdictsOnly();
    }

    void noteNames(TaskSpec asked) {
        names.merge(
                asked.run(),
                new Names(asked.subject(), asked.claimNames()),
                (known, fresh) -> fresh.claims().isEmpty() ? known : fresh);
    }

    String subjectOf(AwaitedTask task) {
        return requireNonNull(names.get(task.name())).subject();
    }

    Progress progress() {
        return awaited.stream()
                .map(task -> task.progress()
                        .withClaimNames(requireNonNull(names.get(task.name())).claims()))
                .reduce(Progress.ofStates(answeredStates, 0), Progress::plus)
                .withVerdicts(verdicts);
    }

    /** Whether all that it needs has worked in vain for a while. */
    boolean isSetAside() {
        return staleness() > 0;
    }

    /** Returns the least of all that it needs. One with a time limit has none: it will end by itself, and must not lose its time to further jobs. */
    int staleness() {
        if (entry.job().options().timeLimitMillis() != 0) {
            return 0;
        }
        return awaited.stream()
                .filter(task -> task.confirmed)
                .flatMap(task -> task.runs().stream())
                .filter(Run::isDue)
                .mapToInt(Run::staleness)
                .min()
                .orElse(0);
    }

    /** Whether its count has worked for so long that its deciders may have idle cores. */
    boolean hasLastingCount() {
        return awaited.stream().mapToLong(task -> task.progress().cpuMillis()).sum() >= LASTING_COUNT_MILLIS;
    }

    /** Until then, the deciders of a job that wants counts have only cores that no count needs. */
    void confirmDecidersOfLongCount() {
        for (AwaitedTask task : awaited) {
            if (task.spec.decides() && !task.spec.onlyWalks() && !task.confirmed) {
                task.confirmed = progress().cpuMillis() >= LONG_COUNT_MILLIS;
            }
        }
    }
}

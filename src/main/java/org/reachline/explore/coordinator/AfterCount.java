package org.reachline.explore.coordinator;

import com.google.common.math.LongMath;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.WaveReport;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.WaitingClaims;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Coroutine;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.property.ClaimJudge;
import org.reachline.property.GoalSearch;
import org.reachline.semantics.warning.TimeLockProof;

/**
 * Keeps the owners for what needs their sets once they are counted. Used by the coordinator's thread.
 *
 * <p>It judges the task's claims, and then looks for time locks where the net's structure does not rule them out. The traces of both
 * follow, and last come the paths to what was sighted. The forward search for those is nearly always quick. If it is not, or runs out of memory, the owners
 * search backwards meanwhile, and the first path counts. Owners on disk wait until it has run out, since they need the same memory.
 * They are let go sooner if their nodes are wanted elsewhere.
 */
final class AfterCount implements AutoCloseable {
    /** A zone costs about as much as so many states of a diagram, however many it has. */
    private static final int STATES_PER_ZONE = 200;

    private final SearchSession session;
    private final Task task;
    private final SearchTotals ledger;
    private final CountedOwners owners;
    private final Paths paths;
    private final Consumer<Findings> interim;
    private final SearchControl handle;
    private final Consumer<Findings> then;
    private final OwnedSets sets;
    /** The configurations that may have a time lock. */
    private List<Integer> suspects = List.of();

    private Coroutine running = new Coroutine();
    private Stage stage = Stage.CLAIMS;
    /** One for each claim, from the start. */
    private List<Verdict> verdicts;

    private @Nullable List<Witness> timeLocks;
    private @Nullable ClaimAtHand atHand;
    private long backwardFromNanos;

    /** @param timeLocks is null if they are not known */
    record Findings(List<Verdict> verdicts, @Nullable List<Witness> timeLocks) {
        static final Findings NONE = new Findings(List.of(), null);
    }

    private enum Stage {
        CLAIMS,
        TIME_LOCKS,
        FORWARD_PATHS,
        BACKWARD_PATHS
    }

    /**
     * @param interim hears what is known, from the start. Its verdicts are undecided at first, and gain their traces last.
     * @param then is called once the owners are no longer needed
     */
    AfterCount(
            SearchSession session,
            SearchTotals ledger,
            CountedOwners owners,
            Paths paths,
            Consumer<Findings> interim,
            SearchControl handle,
            Consumer<Findings> then) {
        this.handle = handle;
        this.session = session;
        this.ledger = ledger;
        this.owners = owners;
        this.paths = paths;
        this.interim = interim;
        this.then = then;
        task = session.space().task();
        verdicts = Collections.nCopies(task.claims().size(), Verdict.UNDECIDED);
        sets = new OwnedSets(
                task,
                ledger.shares(task.model()).stream()
                        .map(Share::states)
                        .reduce(BigInteger.ZERO, BigInteger::add)
                        .min(BigInteger.valueOf(LongMath.saturatedMultiply(ledger.foundWeight(), STATES_PER_ZONE)))
                        .longValue(),
                session.environment().memory(),
                orders -> running.await(answered -> owners.run(orders, answered)));
    }

    void start() {
        suspects = TimeLockProof.suspects(task, ledger.shares(task.model()));
        timeLocks = suspects.isEmpty() ? List.of() : null;
        if (task.claims().isEmpty()) {
            seekTimeLocks();
        } else {
            run(() -> ClaimJudge.judge(task, sets, new JudgeObserver(), !suspects.isEmpty()), judged -> {
                verdicts = judged;
                seekTimeLocks();
            });
        }
    }

    private final class JudgeObserver implements ClaimJudge.Observer {
        /** To show the verdicts copies them all. Those that are passed over are shown with the coordinator's next regular interim. */
        private static final int MOST_SHOWINGS = 1_000;

        private long begun;

        @Override
        public ClaimSharing sharing() {
            return handle.sharing();
        }

        @Override
        public void judging(ClaimAtHand claim, List<Verdict> soFar) {
            handle.showJudging(claim);
            atHand = claim;
            verdicts = soFar;
            if (begun++ % Math.ceilDiv(soFar.size(), MOST_SHOWINGS) == 0) {
                showInterim(timeLocks);
            }
        }

        @Override
        public void judged(List<Verdict> known) {
            showInterim(timeLocks);
            if (!suspects.isEmpty() && known.stream().anyMatch(Verdict::lacksTrace)) {
                List<Witness> locks = new GoalSearch(task, sets).untracedTimeLocks(suspects);
                suspects =
                        locks.stream().map(lock -> lock.goal().configuration()).toList();
                showInterim(locks);
            }
        }
    }

    private void seekTimeLocks() {
        handle.showJudging(null);
        stage = Stage.TIME_LOCKS;
        if (suspects.isEmpty()) {
            seekPaths(List.of());
            return;
        }
        showInterim(timeLocks);
        if (owners.searchBackward()) {
            run(() -> new GoalSearch(task, sets).timeLocks(suspects, this::showInterim), this::seekPaths);
        } else {
            end();
        }
    }

    private void showInterim(@Nullable List<Witness> locks) {
        timeLocks = locks;
        interim.accept(new Findings(verdicts, locks));
    }

    private void seekPaths(List<Witness> locks) {
        showInterim(locks);
        sets.guessNoPaths();
        stage = Stage.FORWARD_PATHS;
        paths.retry();
        // The more nodes wait, the sooner they help.
        backwardFromNanos = session.nanoTime()
                + session.environment().limits().forwardPathNanos() / (long) Math.sqrt(owners.nodes());
        if (!owners.searchBackward() || paths.open(ledger.sightings()).isEmpty()) {
            end();
        }
    }

    /** Does a bounded part of the forward search for paths, and returns whether more can be done now. */
    boolean advance() {
        if (stage == Stage.CLAIMS || stage == Stage.TIME_LOCKS) {
            return false;
        }
        if (owners.areWantedBack(session.environment().memory().limitBytes())) {
            end();
            return true;
        }
        if (stage == Stage.BACKWARD_PATHS && owners.areOnDisk()) {
            return false;
        }
        boolean late =
                stage == Stage.FORWARD_PATHS && !owners.areOnDisk() && session.nanoTime() - backwardFromNanos >= 0;
        boolean more = !late && paths.advance(ledger.sightings());
        if (!more && paths.open(ledger.sightings()).isEmpty()) {
            end();
        } else if (!more && stage == Stage.FORWARD_PATHS) {
            stage = Stage.BACKWARD_PATHS;
            searchBackward(paths.open(ledger.sightings()));
            return true;
        }
        return more;
    }

    private void searchBackward(List<Goal> goals) {
        List<Goal> open =
                goals.stream().filter(paths.open(ledger.sightings())::contains).toList();
        if (open.isEmpty()) {
            end();
        } else {
            run(() -> new GoalSearch(task, sets).witness(open.getFirst()), witness -> {
                paths.add(witness);
                searchBackward(open.subList(1, open.size()));
            });
        }
    }

    /** Hears of the answer to every wave. */
    void record(WaveReport status) {
        owners.record(status);
    }

    /** Returns the claims that wait behind the one at hand. */
    Optional<WaitingClaims> waitingClaims() {
        return atHand == null ? Optional.empty() : WaitingClaims.behind(atHand, verdicts, handle.sharing());
    }

    /** Whether the answer cannot do without the work at hand. */
    boolean judgesClaims() {
        return stage == Stage.CLAIMS;
    }

    /**
     * Ends with what it has if that is the best answer to a failure, and tells whether it has. A lack of memory leaves the
     * verdicts that are known, the time locks perhaps unknown, and the paths to the coordinator. Claims and time locks first get all the
     * memory that can be had, and the disk. Another attempt gets over a lost node or link or a full disk, and is needed for the paths
     * too, unless the coordinator could hold all states.
     */
    boolean endsAt(SearchMessage.Failure failure) {
        boolean ends = switch (stage) {
            case CLAIMS ->
                !verdicts.isEmpty()
                        && !verdicts.contains(Verdict.UNDECIDED)
                        && failure.reason() == NoVerdictException.Reason.OUT_OF_MEMORY
                        && owners.haveAllRoom();
            case TIME_LOCKS -> failure.reason() == NoVerdictException.Reason.OUT_OF_MEMORY && owners.haveAllRoom();
            case FORWARD_PATHS, BACKWARD_PATHS ->
                (failure.reason() == null || failure.reason() == NoVerdictException.Reason.DISK_FULL)
                        ? !failure.defect()
                                && owners.fitInto(session.environment().memory().limitBytes())
                        : failure.reason() != NoVerdictException.Reason.CANCELLED;
        };
        if (ends) {

            end();
        }
        return ends;
    }

    private <T> void run(Supplier<T> code, Consumer<T> next) {
        running = new Coroutine();
        running.start("sets", code, next);
    }

    /** Ends with what it has. */
    void end() {
        then.accept(new Findings(verdicts, timeLocks));
    }

    @Override
    public void close() {
        running.close();
    }
}

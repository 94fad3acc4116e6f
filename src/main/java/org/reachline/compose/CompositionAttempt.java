package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.WaitingClaims;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.property.ClaimJudge;
import org.reachline.semantics.warning.TimeLockProof;

/** One try at a task, in one of its layouts. It holds memory only while it runs. */
final class CompositionAttempt {
    private static final BigInteger MAX_REPORTED = BigInteger.valueOf(Long.MAX_VALUE);

    private static final int WORK_PER_INTERIM = 16;

    private final Workshop workshop;
    private final Meter meter;
    private final CountSaver saver;
    private final CountSharing counts;
    private @Nullable Reachability finished;
    private boolean judged;
    private @Nullable Reachability searching;
    private @Nullable SymbolicTask running;
    private boolean searched;
    private long statesKnown;
    private long nextEstimate;
    private @Nullable ClaimAtHand judging;

    /** Null until the counts are known. */
    private @Nullable Supplier<Outcome> interim;

    private long nextInterim;
    /** The verdicts on time locks, once the structure or a search has given them. Their paths come last. */
    private Optional<List<Witness>> untracedLocks = Optional.empty();

    private boolean judgingLocksEarly;

    /** The index of the claim that was last taken up, or -1 if it had a verdict and lacked only its trace. */
    private int openClaim = -1;

    /** {@code poll} is called about every millisecond, and may block or throw. */
    CompositionAttempt(Workshop workshop, Consumer<CompositionAttempt> poll) {
        this(workshop, poll, CountSaver.none(), CountSharing.ALONE);
    }

    CompositionAttempt(Workshop workshop, Consumer<CompositionAttempt> poll, CountSaver saver, CountSharing counts) {
        this.counts = counts;
        this.workshop = workshop;
        this.saver = saver;
        meter = new Meter(workshop.pools(), () -> {
            estimateIfDue();
            saveIfDue();
            poll.accept(this);
        });
    }

    long work() {
        return meter.work();
    }

    /** Returns the work on each cluster's moments, once all are found. */
    LongSummaryStatistics clusterWork() {
        return requireNonNull(finished).clusters.stream()
                .mapToLong(ClusterCount::work)
                .summaryStatistics();
    }

    /** Returns a number of moments that the task has at least, worked out now. */
    BigInteger statesFound() {
        return searching == null ? BigInteger.ZERO : searching.known();
    }

    long statesKnown() {
        return statesKnown;
    }

    /** Whether it is looking for the reachable moments, which is where the order of levels can go badly wrong, and can tell how far it is. */
    boolean searching() {
        return searching != null && !meter.inUpkeep();
    }

    /** Whether it has still to find some reachable moments, and can tell how far it is. */
    boolean unfinished() {
        return !searched && !meter.inUpkeep();
    }

    /** Whether it works on its diagrams, but not on finding the reachable moments. */
    boolean besideSearch() {
        return searching == null && !meter.inUpkeep();
    }

    /** Returns how many claims it has still to judge, or more than any if it has no counts yet. */
    long undecidedClaims() {
        return interim == null ? Long.MAX_VALUE : interim.get().undecidedClaims();
    }

    boolean hasCounts() {
        return interim != null;
    }

    /** Whether it has found all reachable moments. */
    boolean searched() {
        return searched;
    }

    /** Returns the outcome so far, if there is one and it has not lately been taken. */
    Optional<Outcome> takeInterim() {
        if (interim == null || meter.work() < nextInterim) {
            return Optional.empty();
        }
        nextInterim = meter.work() + meter.work() / WORK_PER_INTERIM;
        return Optional.of(interim.get());
    }

    @Nullable
    ClaimAtHand judging() {
        return judging;
    }

    /** Whether it has given all verdicts on claims that it will give. */
    boolean hasJudged() {
        return judged;
    }

    /** Returns the claims that wait behind the one at hand, given the sharing that it has run with. */
    Optional<WaitingClaims> waitingClaims(ClaimSharing sharing) {
        return judging == null || interim == null
                ? Optional.empty()
                : WaitingClaims.behind(judging, interim.get().verdicts(), sharing);
    }

    /** Whether it has failed in a search for a path. */
    boolean failedInTracing() {
        return running != null && running.isTracing();
    }

    /** Whether it has failed in a search for time locks, with paths still to be found. */
    boolean failedInEarlyTimeLocks() {
        return judgingLocksEarly;
    }

    /** Returns a composition without components, whose work holds only the explored states. */
    Composition run(
            Task task, Function<Meter, List<LevelLayout>> layOut, Restoration restoration, ClaimSharing sharing) {
        CompositionTuning tuning = workshop.tuning();
        try (meter) {
            List<LevelLayout> layouts = restoration.arrange(task.model(), layOut.apply(meter));
            SymbolicTask symbolic = new SymbolicTask(task, layouts, new Forest(meter, tuning.tidyBytes()));
            if (counts.way().wholeSets) {
                symbolic.forest.followWholeSets();
            }
            running = symbolic;
            symbolic.bookmarks.keep(tuning.nearWitnessWork(), saver::wantsLoops, this::saveIfDue);
            Reachability reachability = new Reachability(symbolic, saver);
            restoration.load(symbolic, reachability);
            searching = reachability;
            reachability.run();
            searching = null;
            estimate(reachability);
            searched = true;
            finished = reachability;
            reachability.saveIfDue();
            Map<Integer, Share> unchanged = restoration.unchangedShares(reachability);
            List<Share> shares = symbolic.modes.stream()
                    .map(mode -> Optional.ofNullable(unchanged.get(mode.index()))
                            .map(kept -> ConfigurationCounter.addingExits(1, kept, symbolic, mode, reachability))
                            .orElseGet(() ->
                                    saver.shareOf(mode, () -> ConfigurationCounter.of(symbolic, mode, reachability))))
                    .toList();
            ComposedWitnessSearch goals = new ComposedWitnessSearch(symbolic, reachability);
            Counted counted = new Counted(layouts, shares, goals);
            List<Integer> suspects = TimeLockProof.suspects(task, shares);
            untracedLocks = suspects.isEmpty() ? Optional.of(List.of()) : Optional.empty();
            boolean locksFirst = !suspects.isEmpty() && tuning.timeLocksFirst();
            Supplier<ComposedSets> sets =
                    Suppliers.memoize(() -> new ComposedSets(symbolic, reachability, shares, tuning));
            ClaimJudge.Observer observer = new ClaimJudge.Observer() {
                @Override
                public ClaimSharing sharing() {
                    return sharing;
                }

                @Override
                public void judging(ClaimAtHand claim, List<Verdict> soFar) {
                    judging = claim;
                    forgetLoopsAfterVerdict(symbolic, soFar);
                    show(counted, soFar, untracedLocks);
                }

                @Override
                public void judged(List<Verdict> known) {
                    judged = true;
                    forgetLoopsAfterVerdict(symbolic, known);
                    show(counted, known, untracedLocks);
                    goals.findNear(tuning);
                    if (locksFirst && counted.outcome(known, Optional.empty()).missingPaths() > 0) {
                        judgingLocksEarly = true;
                        untracedLocks = Optional.of(sets.get().untracedTimeLocks(suspects));
                        judgingLocksEarly = false;
                        show(counted, known, untracedLocks);
                    }
                }
            };
            show(counted, Collections.nCopies(task.claims().size(), Verdict.UNDECIDED), untracedLocks);
            // One that proved unchanged only after it was computed has new lemmas, with the entries of this task.
            Set<Integer> restored = unchanged.keySet().stream()
                    .filter(index -> !reachability.clusterOf(index).wasComputed())
                    .collect(Collectors.toUnmodifiableSet());
            counts.counted(() -> CountCopy.of(symbolic, reachability, shares, restored));
            List<Verdict> verdicts;
            if (task.claims().isEmpty()) {
                verdicts = List.of();
                observer.judged(verdicts);
            } else {
                verdicts = ClaimJudge.judge(task, sets.get(), observer, locksFirst);
                judging = null;
            }
            show(counted, verdicts, untracedLocks);
            var _ = goals.find(tuning);
            // The markings would take half the work on the edges again, and no save would hold it.
            ComposedGraph graph = saver.hasSparedEdges() && task.claims().isEmpty()
                    ? new ComposedGraph(restored)
                    : new ComposedGraph(symbolic, reachability, restored);
            Optional<List<Witness>> timeLocks =
                    untracedLocks.filter(List::isEmpty).isPresent()
                            ? untracedLocks
                            : timeLocks(suspects, sets, known -> show(counted, verdicts, Optional.of(known)));
            return new Composition(counted.outcome(verdicts, timeLocks), List.of(), graph);
        }
    }

    private record Counted(List<LevelLayout> layouts, List<Share> shares, ComposedWitnessSearch goals) {
        Outcome outcome(List<Verdict> verdicts, Optional<List<Witness>> timeLocks) {
            List<Witness> witnesses = new ArrayList<>(goals.witnesses());
            timeLocks.ifPresent(witnesses::addAll);
            long explored = layouts.stream()
                    .flatMap(layout -> layout.levels().stream())
                    .mapToLong(Level::exploredStates)
                    .sum();
            return new Outcome(
                    true,
                    shares,
                    witnesses,
                    new Work(explored, 0, 0, 0, 0, 0),
                    List.copyOf(verdicts),
                    timeLocks.isPresent());
        }
    }

    /** The next composition is told of the verdict, and so needs nothing of the way to it. */
    private void forgetLoopsAfterVerdict(SymbolicTask task, List<Verdict> soFar) {
        if (openClaim >= 0 && !soFar.get(openClaim).equals(Verdict.UNDECIDED)) {
            task.bookmarks.clear();
        }
        openClaim = judging != null && soFar.get(judging.number() - 1).equals(Verdict.UNDECIDED)
                ? judging.number() - 1
                : -1;
    }

    private void show(Counted counted, List<Verdict> verdicts, Optional<List<Witness>> timeLocks) {
        interim = () -> counted.outcome(verdicts, timeLocks);
        nextInterim = 0;
    }

    /** A lack of memory leaves them unknown, and the forest unfit for use, but the counts stand. */
    private static Optional<List<Witness>> timeLocks(
            List<Integer> suspects, Supplier<ComposedSets> sets, Consumer<List<Witness>> known) {
        try {
            return Optional.of(sets.get().timeLocks(suspects, known));
        } catch (NoVerdictException failure) {
            if (failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    private void saveIfDue() {
        if (finished != null && !meter.inUpkeep()) {
            finished.saveIfDue();
        }
    }

    private void estimateIfDue() {
        if (searching() && meter.work() >= nextEstimate) {
            estimate(requireNonNull(searching));
        }
    }

    private void estimate(Reachability reachability) {
        nextEstimate = meter.work() + meter.work() / 4;
        statesKnown =
                Math.max(statesKnown, reachability.known().min(MAX_REPORTED).longValueExact());
    }
}

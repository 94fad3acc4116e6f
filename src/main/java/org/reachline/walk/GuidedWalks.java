package org.reachline.walk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.walk.WalkTargets.Subject;

/**
 * One series of walks in search of failures. It divides its work between new walks, variations of those with the longest and
 * shortest waits and of near misses, tries to reach a known failure in fewer moves, and tries to repeat it elsewhere. One thread uses it at a time.
 */
final class GuidedWalks {
    /** New walks get so many times the work of those that shorten a failure, and as much as those that vary a record. */
    private static final int EXPLORING_PER_SHORTENING = 2;

    /** While only bounds are left to meet, new walks get so many times the work of those that vary a record. */
    private static final int EXPLORING_PER_CLIMBING_FOR_BOUNDS = 3;

    /** While a requirement is open, new walks get so many times the work of those with {@link SteadyHabits}. */
    private static final int EXPLORING_PER_STEADY = 2;

    /** Walks that repeat a failure elsewhere get up to so many times the work of new ones, besides that of their successes. */
    private static final int SPREADING_PER_EXPLORING = 2;

    /** While a requirement is open, the same for those that follow {@link Leads}. */
    private static final double FOLLOWING_PER_EXPLORING = 0.6;

    private final WalkTargets targets;
    private final WalkNets nets;

    /** The configurations in which its walks start, and whose records and failures it works on. */
    private final BitSet share;

    private final SplittableRandom random;
    private final WalkFindings findings;
    private final WalkSignals signals;
    private final SafetyWatch safety;
    private final WaitWatch waits;
    private final PathWatch paths;
    private final FutureWatch futures;
    private final WalkTour tour;
    private final Leads leads;
    private final WalkVariations variations;
    private final WalkAim aim;
    private final FailureSpread spread;
    private final SteadyHabits steadyHabits;

    /** The records that are still worth beating. */
    private final List<WalkRecord> records = new ArrayList<>();

    /** While only bounds are left to meet, the habits of the walks that hold a record. Otherwise it is empty. */
    private final List<WalkHabits> recordHabits = new ArrayList<>();

    private long exploringCost;
    private long climbingCost;
    private long shorteningCost;
    private long steadyCost;
    private long spreadingCost;
    private long followingCost;
    private boolean onlyBoundsAreLeft;

    GuidedWalks(WalkNets nets, WalkTargets targets, Interpreter interpreter, BitSet share, SplittableRandom random) {
        this.nets = nets;
        this.share = share;
        this.targets = targets;
        this.random = random;
        findings = new WalkFindings(targets, WalkHabits.draw(nets.habitCount(), random));
        leads = new Leads(nets, findings);
        variations = new WalkVariations(nets, random);
        aim = new WalkAim(targets, findings);
        signals = new WalkSignals(targets.model);
        safety = new SafetyWatch(targets, signals, findings);
        waits = new WaitWatch(targets, signals, findings);
        paths = new PathWatch(targets, waits, findings, interpreter, aim);
        futures = new FutureWatch(targets, findings, interpreter, aim);
        steadyHabits = new SteadyHabits(nets, targets.questions.properties());
        tour = new WalkTour(nets, random.nextLong(), new AllWatches());
        tour.focusOn(share);
        List<Integer> own = IntStream.range(0, targets.size())
                .filter(question -> targets.wasOpen(question) && isInShare(question))
                .boxed()
                .toList();
        spread = new FailureSpread(nets, targets, findings, tour, own, random);
    }

    private boolean isInShare(int question) {
        int configuration = targets.subject(question).configuration();
        return configuration != Subject.EVERYWHERE && share.get(configuration);
    }

    /** Makes walks until they have cost about so many moves, or until they have found their first failure, which must be told at once. */
    void run(long moves) {
        boolean knewFailures = findings.knowsAnyFailure();
        for (long left = moves; left > 0 && findings.knowsAnyFailure() == knewFailures; ) {
            left -= walkOnce();
        }
    }

    /** Makes a walk of the first kind that has had less than its share of the work, and returns its cost. */
    private long walkOnce() {
        long cost;
        int exploringPerClimbing = recordHabits.isEmpty() ? 1 : EXPLORING_PER_CLIMBING_FOR_BOUNDS;
        Optional<FailureSpread.Attempt> attempt =
                spreadingCost < SPREADING_PER_EXPLORING * exploringCost ? spread.next() : Optional.empty();
        if (attempt.isPresent()) {
            aim.set(attempt.get().question());
            cost = walk(attempt.get().plan()) + aim.clear();
            spreadingCost += findings.hasFailed(attempt.get().question()) ? 0 : cost;
        } else if (findings.failureCount() > 0 && shorteningCost * EXPLORING_PER_SHORTENING < exploringCost) {
            cost = walk(variations.shorten(findings.drawFailure(random)));
            shorteningCost += cost;
        } else if (!records.isEmpty() && climbingCost * exploringPerClimbing < exploringCost) {
            cost = variations
                    .climb(records.get(random.nextInt(records.size())))
                    .map(this::walk)
                    .orElse(1L);
            climbingCost += cost;
        } else if (!onlyBoundsAreLeft && followingCost < FOLLOWING_PER_EXPLORING * exploringCost) {
            cost = leads.next().map(this::follow).orElseGet(() -> explore(habitsToExplore()));
            followingCost += cost;
        } else if (!onlyBoundsAreLeft && steadyCost * EXPLORING_PER_STEADY < exploringCost) {
            cost = explore(steadyHabitsToExplore());
            steadyCost += cost;
        } else {
            cost = explore(habitsToExplore());
            exploringCost += cost;
        }
        return cost;
    }

    private long follow(Leads.Lead lead) {
        long cost = variations.follow(lead).map(this::walk).orElse(1L);
        lead.cost += cost;
        return cost;
    }

    private long walk(WalkPlan plan) {
        findings.beginWalk(plan.habits());
        return tour.walkOn(plan.start(), plan.moves(), plan.habits());
    }

    private long explore(WalkHabits habits) {
        findings.beginWalk(habits);
        return tour.walkOnce(habits);
    }

    private WalkHabits steadyHabitsToExplore() {
        if (findings.failureCount() > 0 && random.nextBoolean()) {
            WalkHabits proven = requireNonNull(findings.drawFailure(random).habits());
            if (proven.steady()) {
                return proven;
            }
        }
        return steadyHabits.draw(random);
    }

    /** Habits that have shown a failure or a longest wait in one configuration are likely to show it in the others. */
    private WalkHabits habitsToExplore() {
        if (!recordHabits.isEmpty() && random.nextInt(4) > 0) {
            return recordHabits.get(random.nextInt(recordHabits.size())).varied(random);
        }
        return findings.failureCount() > 0 && random.nextBoolean()
                ? requireNonNull(findings.drawFailure(random).habits()).varied(random)
                : WalkHabits.draw(nets.habitCount(), random);
    }

    /** Makes one walk from the end of a path, with new habits. */
    void goOnFrom(WalkPath start, int moves) {
        var _ = walk(new WalkPlan(WalkStart.after(start), moves, WalkHabits.draw(nets.habitCount(), random)));
    }

    /** Returns about what the walks take that some series keep for their records, failures and entries. */
    static long heapBytesOfKeptWalks(List<GuidedWalks> series) {
        List<WalkRecord.Run> runs = series.stream()
                .flatMap(GuidedWalks::allRecords)
                .flatMap(record -> Stream.ofNullable(record.run()))
                .toList();
        List<WalkFindings.Failure> failures =
                series.stream().flatMap(walks -> walks.findings.ownFailures()).toList();
        return WalkPath.heapBytesOf(Streams.concat(
                        series.stream().flatMap(walks -> walks.tour.entries()),
                        runs.stream().map(WalkRecord.Run::path),
                        failures.stream().map(WalkFindings.Failure::path)))
                + WalkHabits.heapBytesOf(Stream.concat(
                        runs.stream().map(WalkRecord.Run::habits),
                        failures.stream().flatMap(failure -> Stream.ofNullable(failure.habits()))));
    }

    private Stream<WalkRecord> allRecords() {
        return Stream.concat(
                leads.records(), waits.timers().stream().flatMap(timer -> Stream.of(timer.longest, timer.shortest)));
    }

    WalkFindings findings() {
        return findings;
    }

    /** Takes over the failures and leads of another series, and its paths into configurations. */
    void learnFrom(GuidedWalks other) {
        findings.learnFrom(other.findings);
        leads.learnFrom(other.leads);
        tour.learnFrom(other.tour);
    }

    /** Posts all that the walks have shown, but for the failures. */
    void postSightings(Board board) {
        findings.postSightings(board);
        for (int configuration = 0;
                configuration < targets.model.configurations().size();
                configuration++) {
            if (signals.wasEntered(configuration)) {
                board.sawEntered(configuration);
                board.sawFire(configuration, signals.fired(configuration));
            }
        }
        safety.post(board);
        waits.timers().forEach(timer -> timer.post(board, targets.property(timer.question)));
    }

    /** Chooses the records to beat: those of waits that may yet fail, or whose proved bound no run has met. */
    void aim(Board board) {
        records.clear();
        recordHabits.clear();
        onlyBoundsAreLeft = board.isDecided();
        BitSet wanted = onlyBoundsAreLeft ? targets.whereWanted(board) : share;
        boolean helpsOthers = !wanted.intersects(share);
        BitSet focus = (BitSet) wanted.clone();
        focus.and(helpsOthers ? wanted : share);
        tour.focusOn(focus);
        for (WaitTimer timer : waits.timers()) {
            WalkRecord.Run longest = timer.longest.run();
            if (onlyBoundsAreLeft && longest != null) {
                recordHabits.add(longest.habits());
            }
            // A steady walk's wait is mostly a stall of thousands of moves, which costs much to vary and cannot grow.
            boolean stalled = longest != null && longest.habits().steady() && !onlyBoundsAreLeft && !timer.hasLimit();
            boolean isOwn = focus.stream().anyMatch(timer::isJudgedIn);
            if (timer.longest.exists()
                    && isOwn
                    && !stalled
                    && WalkTargets.isWanted(board, targets.property(timer.question))) {
                records.add(timer.longest);
                if (timer.asksForTheShortest()) {
                    records.add(timer.shortest);
                }
            }
        }
    }

    /** Calls each watch by its own class, which lets the compiler inline them. */
    private final class AllWatches implements WalkListener {
        @Override
        public void began(WalkState initial) {
            signals.began(initial);
            leads.began(initial);
            waits.began(initial);
            paths.began(initial);
            futures.began(initial);
        }

        @Override
        public void arrived(WalkState state) {
            signals.arrived(state);
            safety.arrived(state);
            waits.arrived(state);
            paths.arrived(state);
        }

        @Override
        public void firing(WalkState before, long wait, int[] transitions, int count) {
            signals.firing(before, wait, transitions, count);
            leads.firing(before, wait, transitions, count);
            safety.firing(before, wait, transitions, count);
            paths.firing(before, wait, transitions, count);
            futures.firing(before, wait, transitions, count);
        }

        @Override
        public void switching(WalkState before, long wait, int switchIndex) {
            signals.switching(before, wait, switchIndex);
            leads.switching(before, wait, switchIndex);
            waits.switching(before, wait, switchIndex);
            paths.switching(before, wait, switchIndex);
            futures.switching(before, wait, switchIndex);
        }

        @Override
        public void stuck(WalkState state) {
            safety.stuck(state);
        }

        @Override
        public void ended(WalkState last) {
            leads.ended(last);
            waits.ended(last);
            paths.ended(last);
            futures.ended(last);
        }

        @Override
        public boolean wantsToShuttle() {
            return paths.wantsToShuttle();
        }

        @Override
        public void shuttling(WalkState state) {
            paths.shuttling(state);
        }

        @Override
        public boolean wantsMore() {
            return paths.wantsMore() && !aim.isMet();
        }
    }
}

package org.reachline.walk;

import org.reachline.walk.WalkTargets.Subject;
import java.util.stream.IntStream;
import java.util.Optional;
import static java.util.Objects.requireNonNull;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.reachline.decide.Board;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * One series of walks in search of failures. It divides its work between new walks, variations of those with the longest and
 * shortest waits, tries to reach a known failure in fewer moves, and tries to repeat it elsewhere. One thread uses it at a time.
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

    /** A path that has grown to so many moves costs too much to go on from. */
    private static final int LONGEST_START = 20_000;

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
    private final WalkAim aim;
    private final FailureSpread spread;
    private final SteadyHabits steadyHabits;

    /** The records that are still worth beating. */
    private final List<WaitRecord> records = new ArrayList<>();

    /** While only bounds are left to meet, the habits of the walks that hold a record. Otherwise it is empty. */
    private final List<WalkHabits> recordHabits = new ArrayList<>();

    private long exploringCost;
    private long climbingCost;
    private long shorteningCost;
    private long steadyCost;
    private long spreadingCost;
    private boolean onlyBoundsAreLeft;

    GuidedWalks(WalkNets nets, WalkTargets targets, Interpreter interpreter, BitSet share, SplittableRandom random) {
        this.nets = nets;
        this.share = share;
        this.targets = targets;
        this.random = random;
        findings = new WalkFindings(targets, WalkHabits.draw(nets.habitCount(), random));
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

    /** Makes walks until they have cost about so many moves. */
    void run(long moves) {
        for (long left = moves; left > 0; ) {
            long cost;
            int exploringPerClimbing = recordHabits.isEmpty() ? 1 : EXPLORING_PER_CLIMBING_FOR_BOUNDS;
            Optional<FailureSpread.Plan> plan =
                    spreadingCost < SPREADING_PER_EXPLORING * exploringCost ? spread.next() : Optional.empty();
            if (plan.isPresent()) {
                cost = repeatFailure(plan.get());
            } else if (findings.failureCount() > 0 && shorteningCost * EXPLORING_PER_SHORTENING < exploringCost) {
                cost = shorten(findings.drawFailure(random));
                shorteningCost += cost;
            } else if (!records.isEmpty() && climbingCost * exploringPerClimbing < exploringCost) {
                cost = climb(records.get(random.nextInt(records.size())));
                climbingCost += cost;
            } else if (!onlyBoundsAreLeft && steadyCost * EXPLORING_PER_STEADY < exploringCost) {
                cost = explore(steadyHabitsToExplore());
                steadyCost += cost;
            } else {
                cost = explore(habitsToExplore());
                exploringCost += cost;
            }
            left -= cost;
        }
    }

    private long repeatFailure(FailureSpread.Plan plan) {
        findings.beginWalk(plan.habits());
        aim.set(plan.question());
        long cost = tour.walkOn(plan.start(), plan.moves(), plan.habits()) + aim.clear();
        spreadingCost += findings.hasFailed(plan.question()) ? 0 : cost;
        return cost;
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

    /** Goes on from a state on the way to a failure, but not as far as that was. */
    private long shorten(WalkFindings.Failure failure) {
        int length = failure.path().size();
        int kept = random.nextInt(1 + (length >> random.nextInt(8)));
        return walkOn(WalkStart.after(failure.path().first(kept)), length - kept - 1, requireNonNull(failure.habits()));
    }

    /**
     * Goes on from a state within a record's wait, or not long before it. If the way there is long, it also tries the same habits
     * from an earlier state, since each later try must follow that way again.
     */
    private long climb(WaitRecord record) {
        WaitRecord.Run run = record.run();
        if (run == null || run.path().size() > LONGEST_START) {
            return 1;
        }
        int length = run.path().size();
        int span = length - run.from() + 8;
        if (run.from() > 2 * span && random.nextBoolean()) {
            int kept = random.nextInt(1 + (run.from() >> random.nextInt(8)));
            return walkOn(startOn(run, kept), 3 * span, run.settled(nets));
        }
        int back = Math.min(length, random.nextInt(1 + (span << 2 >> random.nextInt(5))));
        return walkOn(
                startOn(run, length - back), back + span, random.nextBoolean() ? run.settled(nets) : run.habits());
    }

    /** The moves before the one that begins the record's wait have been watched before. */
    private static WalkStart startOn(WaitRecord.Run run, int kept) {
        return new WalkStart(run.path().first(kept), Math.clamp(run.from() - 1, 0, kept), WalkPath.NO_SWITCH);
    }

    /** Makes one walk from the end of a path, with new habits. */
    void goOnFrom(WalkPath start, int moves) {
        walkOn(WalkStart.after(start), moves, WalkHabits.draw(nets.habitCount(), random));
    }

    private long walkOn(WalkStart start, int moves, WalkHabits model) {
        WalkHabits habits = model.steady() && random.nextBoolean() ? model : model.varied(random);
        findings.beginWalk(habits);
        return tour.walkOn(start, moves, habits);
    }

    WalkFindings findings() {
        return findings;
    }

    /** Takes over the failures of another series, and its paths into configurations. */
    void learnFrom(GuidedWalks other) {
        findings.learnFrom(other.findings);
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
            WaitRecord.Run longest = timer.longest.run();
            if (onlyBoundsAreLeft && longest != null) {
                recordHabits.add(longest.habits());
            }
            // A steady walk's wait is mostly a stall of thousands of moves, which costs much to vary and cannot grow.
            boolean stalled = longest != null && longest.habits().steady() && !onlyBoundsAreLeft && !timer.hasLimit();
            boolean isOwn = focus.stream().anyMatch(timer::isJudgedIn);
            if (timer.longest.exists() && isOwn && !stalled && WalkTargets.isWanted(board, targets.property(timer.question))) {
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
            safety.firing(before, wait, transitions, count);
            paths.firing(before, wait, transitions, count);
            futures.firing(before, wait, transitions, count);
        }

        @Override
        public void switching(WalkState before, long wait, int switchIndex) {
            signals.switching(before, wait, switchIndex);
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

package org.reachline.walk;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.SplittableRandom;
import org.reachline.model.task.Verdict;
import org.reachline.walk.WalkRecord.Run;

/** Plans walks that follow an earlier one for a while, and then try to do better. One thread uses it at a time. */
final class WalkVariations {
    /** A path that has grown to so many moves costs too much to go on from. One that fills a place may be longer. */
    private static final int LONGEST_START = 20_000;

    private static final int LONGEST_FILLING = 100_000;
    private static final int SHORTEST_FILLING = 128;

    /** A variation may take so many moves more than its example. */
    private static final int SPARE_MOVES = 8;

    private final WalkNets nets;
    private final PathHabits pathHabits;
    private final SplittableRandom random;

    WalkVariations(WalkNets nets, SplittableRandom random) {
        this.nets = nets;
        this.random = random;
        pathHabits = new PathHabits(nets, random);
    }

    /** Goes on from a state on the way to a failure, but not as far as that was. */
    WalkPlan shorten(WalkFindings.Failure failure) {
        int length = failure.path().size();
        int kept = random.nextInt(1 + (length >> random.nextInt(8)));
        return new WalkPlan(
                WalkStart.after(failure.path().first(kept)), length - kept - 1, like(requireNonNull(failure.habits())));
    }

    /**
     * Goes on from a state within a record's wait, or not long before it. If the way there is long, it also tries the same habits
     * from an earlier state, since each later try must follow that way again.
     */
    Optional<WalkPlan> climb(WalkRecord record) {
        Run run = record.run();
        if (run == null || run.path().size() > LONGEST_START) {
            return Optional.empty();
        }
        int length = run.path().size();
        int span = length - run.from() + SPARE_MOVES;
        if (run.from() > 2 * span && random.nextBoolean()) {
            int kept = random.nextInt(1 + (run.from() >> random.nextInt(8)));
            return Optional.of(new WalkPlan(startOn(run, kept), 3 * span, like(run.settled(nets))));
        }
        int back = Math.min(length, random.nextInt(1 + (span << 2 >> random.nextInt(5))));
        WalkHabits habits = like(random.nextBoolean() ? run.settled(nets) : run.habits());
        return Optional.of(new WalkPlan(startOn(run, length - back), back + span, habits));
    }

    Optional<WalkPlan> follow(Leads.Lead lead) {
        Run run = requireNonNull(lead.record.run());
        if (run.path().size() > (lead.kind == Leads.Kind.FULLER ? LONGEST_FILLING : LONGEST_START)) {
            return Optional.empty();
        }
        return Optional.of(
                switch (lead.kind) {
                    case FULLER -> fillFurther(run);
                    case SOONER, LATER -> random.nextInt(3) == 0 ? reorder(run) : approach(run);
                });
    }

    /** Goes on for half as long again, so that a large counter takes few walks. */
    private WalkPlan fillFurther(Run run) {
        int length = run.path().size();
        WalkHabits habits = switch (random.nextInt(3)) {
            case 0 -> run.habits();
            case 1 -> run.habits().varied(random);
            default -> WalkHabits.draw(nets.habitCount(), random);
        };
        int back = random.nextInt(1 + length - run.from());
        return new WalkPlan(
                startOn(run, length - back), Math.max(SHORTEST_FILLING, length / 2), habits.withoutSwitching());
    }

    /** Repeats the way to a near miss, with a few other choices. */
    private WalkPlan approach(Run run) {
        int length = run.path().size();
        int back = Math.min(length, (length - run.from()) << random.nextInt(4));
        WalkHabits habits = pathHabits.of(run.path(), length - back, Verdict.Trace.NO_LOOP);
        return new WalkPlan(startOn(run, length - back), 2 * back, habits.flipped(random));
    }

    /** Runs the last moves of a near miss again, in another order. */
    private WalkPlan reorder(Run run) {
        int length = run.path().size();
        int back = 1 + random.nextInt(length - run.from());
        WalkHabits habits = run.habits().reordered(random.nextInt(4) > 0, random);
        return new WalkPlan(startOn(run, length - back), 2 * back + SPARE_MOVES, habits);
    }

    /** The moves before the one that begins the record's wait have been watched before. */
    private static WalkStart startOn(Run run, int kept) {
        return new WalkStart(run.path().first(kept), Math.clamp(run.from() - 1, 0, kept), WalkPath.NO_SWITCH);
    }

    private WalkHabits like(WalkHabits example) {
        return example.steady() && random.nextBoolean() ? example : example.varied(random);
    }
}

package org.reachline.walk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.reachline.model.Switch;
import org.reachline.walk.WalkFindings.Failure;
import org.reachline.walk.WalkTargets.Subject;

/**
 * Plans walks that repeat a known failure in another configuration, or at an equal station. One bug mostly fails its requirement in
 * many modes, and no proof can close those verdicts. One thread uses it at a time.
 */
final class FailureSpread {
    /** A requirement may well hold in the other modes, so each question gets only so many walks. */
    private static final int MOST_TRIES = 24;

    /** A walk has so many moves more than its example, and may be so many times as long. */
    private static final int SPARE_MOVES = 64;

    private static final int LENGTH_FACTOR = 3;
    private static final int LONGEST_WALK = 1 << 17;

    private final WalkNets nets;
    private final WalkTargets targets;
    private final WalkFindings findings;
    private final WalkTour tour;
    private final SplittableRandom random;
    private final PathHabits pathHabits;

    /** The questions that it serves, and by their numbers the walks that each has had. */
    private final List<Integer> own;

    private final int[] tries;
    private final IdentityHashMap<Failure, WalkHabits> habitsOfPaths = new IdentityHashMap<>();
    private final Map<List<String>, int[]> exchanges = new HashMap<>();

    /** A walk that is meant to fail a question. */
    record Attempt(int question, WalkPlan plan) {}

    /** @param own the numbers of some open questions, each about one configuration */
    FailureSpread(
            WalkNets nets,
            WalkTargets targets,
            WalkFindings findings,
            WalkTour tour,
            List<Integer> own,
            SplittableRandom random) {
        this.nets = nets;
        this.targets = targets;
        this.findings = findings;
        this.tour = tour;
        this.own = own;
        this.random = random;
        pathHabits = new PathHabits(nets, random);
        tries = new int[targets.size()];
    }

    /** Plans a walk for a question that has had the fewest, if a failure of its kind is known. */
    Optional<Attempt> next() {
        if (!findings.knowsAnyFailure()) {
            return Optional.empty();
        }
        int chosen = -1;
        int equals = 0;
        for (int question : own) {
            if (tries[question] < MOST_TRIES
                    && (chosen < 0 || tries[question] <= tries[chosen])
                    && !findings.hasFailed(question)
                    && !findings.failedOfKind(targets.kind(question)).isEmpty()
                    && tour.entryOf(targets.subject(question).configuration()).isPresent()) {
                equals = chosen < 0 || tries[question] < tries[chosen] ? 1 : equals + 1;
                chosen = random.nextInt(equals) == 0 ? question : chosen;
            }
        }
        if (chosen < 0) {
            return Optional.empty();
        }
        int question = chosen;
        tries[question]++;
        Optional<WalkPlan> bySwitch = random.nextBoolean() ? bySwitch(question) : Optional.empty();
        return Optional.of(new Attempt(question, bySwitch.orElseGet(() -> fromEntry(question))));
    }

    /** Follows the same failure in a neighbouring configuration, up to its end or some way before, and switches as soon as it can. */
    private Optional<WalkPlan> bySwitch(int question) {
        Subject subject = targets.subject(question);
        List<WalkPlan> plans = new ArrayList<>();
        for (int example : findings.failedOfKind(subject.kind())) {
            Subject failed = targets.subject(example);
            if (failed.name().equals(subject.name()) && failed.configuration() != Subject.EVERYWHERE) {
                for (int index : nets.get(failed.configuration()).switches) {
                    Switch change = nets.model().switches().get(index);
                    if (change.target() == subject.configuration()
                            && !change.kept().isEmpty()) {
                        Failure failure = findings.failure(example);
                        int length = failure.path().size();
                        int back = random.nextInt(1 + (length >> random.nextInt(8)));
                        WalkStart start = new WalkStart(failure.path().first(length - back), 0, index);
                        plans.add(new WalkPlan(start, movesFor(back), habitsOf(failure)));
                    }
                }
            }
        }
        return plans.isEmpty() ? Optional.empty() : Optional.of(plans.get(random.nextInt(plans.size())));
    }

    /** Starts in the question's configuration, with the habits of a failure, preferably a short one. */
    private WalkPlan fromEntry(int question) {
        Subject subject = targets.subject(question);
        List<Integer> examples = findings.failedOfKind(subject.kind());
        int one = examples.get(random.nextInt(examples.size()));
        int other = examples.get(random.nextInt(examples.size()));
        int example = findings.wants(other, findings.failure(one).path().size()) ? one : other;
        Failure failure = findings.failure(example);
        WalkHabits habits = habitsOf(failure);
        String name = targets.subject(example).name();
        if (!name.equals(subject.name())) {
            habits = habits.takenFrom(exchanges.computeIfAbsent(
                    List.of(name, subject.name()),
                    _ -> StationNames.exchange(name, subject.name(), nets.habitNames())));
        }
        WalkPath entry = tour.entryOf(subject.configuration()).orElseThrow();
        return new WalkPlan(WalkStart.after(entry), movesFor(failure.path().size()), habits);
    }

    private static int movesFor(int exampleMoves) {
        return Math.min(LONGEST_WALK, SPARE_MOVES + LENGTH_FACTOR * exampleMoves);
    }

    private WalkHabits habitsOf(Failure failure) {
        WalkHabits habits = failure.habits();
        if (habits == null || random.nextBoolean()) {
            habits = habitsOfPaths.computeIfAbsent(failure, _ -> pathHabits.of(failure.path(), 0, failure.loop()));
        }
        return !habits.steady() && random.nextInt(4) == 0 ? habits.varied(random) : habits.withoutSwitching();
    }
}

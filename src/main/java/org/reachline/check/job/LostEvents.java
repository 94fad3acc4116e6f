package org.reachline.check.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.common.math.LongMath;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * Decides {@code no_event_lost} once the states are counted. Each part that sends a required event is asked again, with
 * {@link EventMonitors} side by side. If their losses multiply its states, it is asked once more with monitors that take turns. Not thread-safe.
 */
final class LostEvents {
    private static final Allowance PROPERTY = Allowance.NO_EVENT_LOST;
    private static final int GROWTH_SIDE_BY_SIDE = 4;

    /** No search is worth ending before it has this many. */
    private static final long FEW_STATES = 10_000;

    private final Model model;
    private final TaskPlan plan;
    private final List<PartAnswer> toAsk;
    private boolean hasAsked;

    /** By configuration, those that some step sends there, and that are neither waived nor proved. */
    private final List<List<RequiredEvent>> events;

    private final List<Witness> losses = new ArrayList<>();
    private final Map<Integer, String> unanswered = new TreeMap<>();

    record Loss(RequiredEvent event, Trace trace) {}

    /** The answers cover the model's graph. Events that are proved never to be lost are not searched for. */
    LostEvents(ParsedModel parsed, TaskPlan plan, List<PartAnswer> cover, Set<RequiredEvent> proved) {
        this.plan = plan;
        toAsk = new ArrayList<>(cover);
        model = parsed.model();
        events = Stream.<List<RequiredEvent>>generate(ArrayList::new)
                .limit(model.configurations().size())
                .toList();
        Map<Integer, Set<Integer>> idleWhereEntered = new TreeMap<>();
        if (!parsed.requiredEvents().isEmpty()) {
            cover.forEach(
                    answer -> answer.shares().forEach((index, share) -> noteIfEntered(index, share, idleWhereEntered)));
        }
        for (RequiredEvent event : parsed.requiredEvents()) {
            Set<Integer> idle = idleWhereEntered.get(event.configuration());
            if (idle != null
                    && !proved.contains(event)
                    && !idle.containsAll(event.drivers())
                    && !parsed.findingRules().allows(PROPERTY, nameOf(event))) {
                events.get(event.configuration()).add(event);
            }
        }
    }

    private static void noteIfEntered(int configuration, Share share, Map<Integer, Set<Integer>> idle) {
        if (share.states().signum() > 0) {
            idle.put(configuration, new HashSet<>(share.neverFired()));
        }
    }

    /** Returns the questions that it has not asked yet. */
    List<FollowUps.Question> nextQuestions() {
        boolean takeTurns = hasAsked;
        hasAsked = true;
        Supplier<Model> monitored = Suppliers.memoize(() -> EventMonitors.addTo(model, events, takeTurns));
        List<FollowUps.Question> questions = toAsk.stream()
                .filter(counted -> watchedIn(counted.part()).findAny().isPresent())
                .map(counted -> new FollowUps.Question(
                        () -> plan.cutter()
                                .cutForInvariants(
                                        monitored.get(), counted.part().entries()),
                        this::take,
                        cause -> {
                            if (takeTurns || mostEventsIn(counted.part()) == 1) {
                                watchedIn(counted.part()).forEach(index -> unanswered.put(index, cause));
                            } else {
                                toAsk.add(counted);
                            }
                        },
                        List.of(),
                        limit -> mostStates(
                                counted, takeTurns ? mostEventsIn(counted.part()) + 1 : GROWTH_SIDE_BY_SIDE, limit)))
                .toList();
        toAsk.clear();
        return questions;
    }

    /** The job's limit is about the model's own states, which the monitors may multiply. */
    private static long mostStates(PartAnswer counted, int growth, long limit) {
        BigInteger own = counted.shares().values().stream().map(Share::states).reduce(BigInteger.ZERO, BigInteger::max);
        return own.compareTo(BigInteger.valueOf(limit)) > 0
                ? limit
                : Math.max(LongMath.saturatedMultiply(own.longValueExact(), growth), FEW_STATES);
    }

    private int mostEventsIn(ModelPart part) {
        return part.configurations().stream()
                .mapToInt(index -> events.get(index).size())
                .max()
                .orElseThrow();
    }

    /** Returns where the property is undecided, each time with the cause. */
    Map<UndecidedProperty, String> remaining() {
        Map<UndecidedProperty, String> doubts =
                new TreeMap<>(Comparator.comparingInt(UndecidedProperty::configuration));
        unanswered.forEach((index, cause) -> doubts.put(new UndecidedProperty(PROPERTY, index), cause));
        return doubts;
    }

    Set<RequiredEvent> lost() {
        return losses.stream().map(witness -> eventOf(witness.goal())).collect(Collectors.toSet());
    }

    /** Replays the paths, and asks for room for them. The failures, nearest first, can be had once all other traces have asked too. */
    Supplier<List<PropertyResult>> failures(TraceRoom room) {
        return failures(
                model,
                losses.stream()
                        .map(witness -> new Loss(eventOf(witness.goal()), traceOf(witness)))
                        .toList(),
                room);
    }

    /** Does the same for paths that have been replayed. */
    static Supplier<List<PropertyResult>> failures(Model model, List<Loss> losses, TraceRoom room) {
        List<Loss> found = losses.stream()
                .sorted(Comparator.comparingLong(loss -> loss.trace().length()))
                .toList();
        found.forEach(loss -> room.ask(loss.trace()));
        return () -> found.stream()
                .map(loss -> failure(
                        model,
                        loss,
                        model.configurations().get(loss.event().configuration()).name(),
                        room.holds(loss.trace())))
                .toList();
    }

    private Stream<Integer> watchedIn(ModelPart part) {
        return part.configurations().stream().filter(index -> !events.get(index).isEmpty());
    }

    private void take(PartAnswer answer) {
        checkState(answer.complete(), "the search for lost events has stopped early");
        answer.reachedFrom(model.initial())
                .findings()
                .filter(witness -> witness.goal().kind() == Goal.Kind.INVARIANT)
                .sorted(Comparator.comparingInt(
                                (Witness witness) -> witness.goal().configuration())
                        .thenComparingInt(witness -> witness.goal().index()))
                .map(plan.traces()::admit)
                .forEach(losses::add);
    }

    private RequiredEvent eventOf(Goal goal) {
        return events.get(goal.configuration()).get(goal.index());
    }

    private Trace traceOf(Witness witness) {
        Witness shown = witness.traceLeftOut()
                ? witness
                : Interruption.unlessInterrupted(() -> upToLoss(witness)).orElseGet(witness::withoutMoves);
        return plan.traceTo(witness.entry()).followedBy(shown, model);
    }

    /** Replays a path without its monitors, as far as the first step that loses the event. */
    private Witness upToLoss(Witness witness) {
        RequiredEvent event = eventOf(witness.goal());
        Interpreter interpreter = new Interpreter(model);
        State state = State.declared(model, witness.entry());
        List<Move> moves = new ArrayList<>();
        for (Move monitored : witness.moves()) {
            int own = model.configurations()
                    .get(state.configuration())
                    .transitions()
                    .size();
            Move move = monitored instanceof Move.Fire(long delay, List<Integer> step)
                    ? new Move.Fire(
                            delay, step.stream().filter(index -> index < own).toList())
                    : monitored;
            if (move instanceof Move.Fire(long _, List<Integer> step) && step.isEmpty()) {
                continue;
            }
            Interruption.poll();
            moves.add(move);
            state = interpreter.follow(state, move).orElseThrow(() -> doesNotReplay(event));
            if (event.isLostBy(state.configuration(), move)) {
                return new Witness(witness.goal(), witness.entry(), moves);
            }
        }
        throw doesNotReplay(event);
    }

    private static IllegalStateException doesNotReplay(RequiredEvent event) {
        return new IllegalStateException("the path to the loss of " + event.input() + " does not replay");
    }

    private static PropertyResult failure(Model model, Loss loss, String where, boolean withTrace) {
        RequiredEvent event = loss.event();
        Counterexample path = new Counterexample(
                        Counterexample.Kind.PROPERTY,
                        null,
                        PROPERTY.word(),
                        where,
                        withTrace ? loss.trace().entries() : List.of(),
                        withTrace ? null : TraceRoom.LEFT_OUT)
                .withUnit(model.unit());
        return PropertyResult.failure(
                PROPERTY.word(),
                path,
                where,
                event.location(),
                "the required event %s can be lost in %s: a step sends it, and no transition of %s fires on it; guard the sender, or add a transition for that case"
                        .formatted(event.input(), where, event.receiver()));
    }

    private String nameOf(RequiredEvent event) {
        return model.configurations().get(event.configuration()).name();
    }
}

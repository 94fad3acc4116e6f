package org.reachline.semantics.warning;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.ReactionNames;
import org.reachline.model.State;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;

/** Puts into words what keeps transitions from firing in one state. */
record Obstacles(
        Configuration configuration, State state, @Nullable ClockUnit unit) {
    private static final int MOST_ITEMS = 5;

    /**
     * Explains the transitions that have their tokens; failing those, the ones that have some; failing those, why none
     * has.
     */
    List<String> of(Instance instance) {
        if (ExecutionRules.isController(configuration, instance)) {
            return List.of(ofController(instance));
        }
        List<Transition> nearest = nearest(instance);
        if (nearest.isEmpty()) {
            List<String> marked = markedIn(instance);
            return List.of(
                    marked.isEmpty() ? "it holds no tokens" : "no transition takes from " + Phrases.list(marked, "or"));
        }
        List<String> reasons = new ArrayList<>(
                nearest.stream().limit(MOST_ITEMS).map(this::explain).toList());
        if (nearest.size() > MOST_ITEMS) {
            reasons.add("and " + (nearest.size() - MOST_ITEMS) + " more transitions");
        }
        return reasons;
    }

    private List<String> markedIn(Instance instance) {
        return instance.places().stream()
                .filter(place -> state.marking()[place] > 0)
                .map(this::name)
                .toList();
    }

    /** The transitions of function blocks are cases of reactions, so their states tell more. */
    private String ofController(Instance instance) {
        List<String> marked = markedIn(instance);
        List<String> faults = marked.stream().filter(ReactionNames::isFault).toList();
        List<String> states = marked.stream().filter(ReactionNames::isEccState).toList();
        return faults.isEmpty()
                ? "it waits for an event that it reacts to"
                        + (states.isEmpty() ? "" : ", in " + Phrases.list(states, "and"))
                : "it has stopped at " + Phrases.list(faults, "and");
    }

    /** Whether an instance holds tokens that nothing the other instances do could move. */
    boolean isDeadEnd(Instance instance) {
        return instance.places().stream().anyMatch(place -> state.marking()[place] > 0)
                && nearest(instance).stream().allMatch(this::isHopeless);
    }

    /** Whether one of its transitions may need only time to fall due. */
    boolean hasTimerRunning(Instance instance) {
        return nearest(instance).stream()
                .anyMatch(transition -> transition.fallsDue()
                        && !isHopeless(transition)
                        && transition.takes().stream().allMatch(this::hasTokens)
                        && transition.passesIf(test -> test.holds(state.marking())));
    }

    /** Returns the places whose tests fail, for the transitions that {@link #of} explains. */
    Stream<Integer> awaitedPlaces(Instance instance) {
        return nearest(instance).stream()
                .flatMap(transition -> transition.guard().stream())
                .flatMap(this::failingTests)
                .map(Transition.Test::place);
    }

    /** Returns the tests that make a condition fail. */
    private Stream<Transition.Test> failingTests(TokenCondition condition) {
        return condition.holds(state.marking())
                ? Stream.empty()
                : switch (condition) {
                    case Transition.Test test -> Stream.of(test);
                    case TokenCondition.Junction junction ->
                        junction.operands().stream().flatMap(this::failingTests);
                };
    }

    /** Returns the drivers of the transitions that {@link #of} explains. */
    Stream<Integer> awaitedDrivers(Instance instance) {
        return nearest(instance).stream()
                .flatMap(transition -> transition.triggers().stream())
                .flatMap(List::stream);
    }

    private boolean isHopeless(Transition transition) {
        boolean unreachableEvent = transition.needsAllTriggers()
                ? transition.triggers().stream().anyMatch(List::isEmpty)
                : !transition.spontaneous() && transition.triggers().stream().allMatch(List::isEmpty);
        return unreachableEvent
                || transition.takes().stream().anyMatch(take -> state.clocks()[take.place()] > take.latest())
                || !transition.passesIf(Transition.Test::mayEverHold);
    }

    private List<Transition> nearest(Instance instance) {
        List<Transition> all = instance.transitions().stream()
                .map(configuration.transitions()::get)
                .toList();
        List<Transition> ready = all.stream()
                .filter(transition -> transition.takes().stream().allMatch(this::hasTokens))
                .toList();
        return ready.isEmpty()
                ? all.stream()
                        .filter(transition -> transition.takes().stream().anyMatch(take -> tokens(take) > 0))
                        .toList()
                : ready;
    }

    private String explain(Transition transition) {
        List<String> needs = new ArrayList<>();
        for (Transition.Take take : transition.takes()) {
            if (!hasTokens(take)) {
                needs.add(tokensIn(take.weight(), take.place()));
            }
        }
        needs.addAll(unmet(transition.guard()));
        if (!transition.spontaneous()) {
            needs.add(transition.triggers().stream()
                    .map(this::event)
                    .distinct()
                    .collect(Collectors.joining(transition.needsAllTriggers() ? " together with " : " or ")));
        }
        Optional<String> missed = transition.takes().stream()
                .filter(take -> state.clocks()[take.place()] > take.latest())
                .map(take -> "has missed the window [%s, %s] of %s"
                        .formatted(
                                ClockUnit.format(take.earliest(), unit),
                                ClockUnit.format(take.latest(), unit),
                                name(take.place())))
                .findFirst();
        return transition.name() + " "
                + missed.orElse(
                        needs.isEmpty() ? explainTiming(transition) : "waits for " + Phrases.list(needs, "and"));
    }

    /** Explains a spontaneous transition that has its tokens and passes its tests. */
    private String explainTiming(Transition transition) {
        long opens = transition.takes().stream()
                .mapToLong(take -> take.earliest() - state.clocks()[take.place()])
                .max()
                .orElse(0);
        if (transition.takes().stream()
                .anyMatch(take -> take.hasDeadline() && take.latest() - state.clocks()[take.place()] < opens)) {
            return "needs its intervals to be open together, and they never are";
        }
        return transition.anytime()
                ? "is anytime, and does not set the line moving"
                : "needs time to pass, which an urgent switch prevents";
    }

    /** Puts those of some conditions into words that fail. */
    private List<String> unmet(List<TokenCondition> conditions) {
        return conditions.stream()
                .filter(condition -> !condition.holds(state.marking()))
                .map(condition -> switch (condition) {
                    case Transition.Test test -> condition(test);
                    case TokenCondition.Junction junction -> {
                        List<String> parts = unmet(junction.operands());
                        yield switch (parts.size()) {
                            case 0 -> "one of an empty range of conditions";
                            case 1 -> parts.getFirst();
                            default -> "(" + Phrases.list(parts, junction.needsAll() ? "and" : "or") + ")";
                        };
                    }
                })
                .toList();
    }

    private String condition(Transition.Test test) {
        if (test.place() == Transition.Test.NO_PLACE) {
            return "a condition input that is not connected";
        }
        if (test.atLeast()) {
            return tokensIn(test.threshold(), test.place());
        }
        return test.threshold() == 1
                ? name(test.place()) + " to be empty"
                : "fewer than " + tokensIn(test.threshold(), test.place());
    }

    private String event(List<Integer> drivers) {
        List<String> names = drivers.stream()
                .map(driver -> ReactionNames.spelled(
                        configuration.transitions().get(driver).name()))
                .distinct()
                .toList();
        return names.isEmpty() ? "an event input that is not connected" : "an event from " + Phrases.list(names, "or");
    }

    private String tokensIn(int count, int place) {
        return (count == 1 ? "a token" : count + " tokens") + " in " + name(place);
    }

    private boolean hasTokens(Transition.Take take) {
        return tokens(take) >= take.weight();
    }

    private int tokens(Transition.Take take) {
        return state.marking()[take.place()];
    }

    private String name(int place) {
        return ReactionNames.spelled(configuration.places().get(place).name());
    }
}

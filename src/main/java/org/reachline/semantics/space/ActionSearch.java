package org.reachline.semantics.space;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Rules;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.space.LocalTransition.Trigger;
import org.reachline.semantics.step.CrowdingSearch;

/**
 * Lists the actions of one local state by deciding, drivers first, whether each enabled transition fires. Only inputs
 * that an enabled transition reads are asked about. For one use by one thread.
 */
final class ActionSearch {
    private static final int MAX_DECISIONS = 50_000;

    /** Most states need fewer decisions. After these it looks for dead ends before each, for some tries in all. */
    private static final int DECISIONS_WITHOUT_LOOKING = 256;

    private static final int MAX_TRIES = 4 * MAX_DECISIONS;

    private final LocalNet net;
    private final List<Integer> candidates;
    private final int[] marking;
    private final int[] tokensLeft;
    private final List<Integer> fired = new ArrayList<>();
    private final List<Literal> needs = new ArrayList<>();
    private final List<Rival> rivals = new ArrayList<>();
    private final List<ComponentAction> found = new ArrayList<>();

    /** The positions of the candidates whose tokens a later one could take away. */
    private final BitSet contested = new BitSet();

    private int starters;
    private int decisions;
    private int tries;
    private @Nullable CrowdingSearch crowding;

    /** A forced transition left out of the step: it must lack tokens, or one of its literals. */
    private record Rival(int index, LocalTransition transition, List<Literal> literals, boolean contested) {}

    /** The candidates are enabled, and each stands after its drivers. */
    ActionSearch(LocalNet net, State state, List<Integer> candidates) {
        this.net = net;
        this.candidates = candidates;
        this.marking = state.marking();
        this.tokensLeft = marking.clone();
        BitSet takenLater = new BitSet();
        for (int position = candidates.size() - 1; position >= 0; position--) {
            for (Transition.Take take :
                    net.transitions().get(candidates.get(position)).takes()) {
                if (takenLater.get(take.place())) {
                    contested.set(position);
                }
                takenLater.set(take.place());
            }
        }
    }

    List<ComponentAction> actions() {
        decide(0);
        return found;
    }

    private void decide(int position) {
        if (++decisions > MAX_DECISIONS) {
            throw new SpaceLimitException("a component has too many moves in one state");
        }
        Interruption.poll();
        for (int next = position; next < candidates.size(); next++) {
            LocalTransition transition = net.transitions().get(candidates.get(next));
            Optional<List<Literal>> literals =
                    isBarred(transition) || !fits(transition) ? Optional.empty() : literals(transition);
            if (literals.isPresent()) {
                include(next, transition, literals.get());
                if (!transition.spontaneous()) {
                    rivals.add(new Rival(candidates.get(next), transition, literals.get(), contested.get(next)));
                    decideIfViable(next + 1);
                    rivals.removeLast();
                    return;
                }
            }
        }
        List<List<Literal>> unless = new ArrayList<>();
        for (Rival rival : rivals) {
            if (fits(rival.transition())) {
                unless.add(rival.literals());
            }
        }
        ComponentAction.of(starters > 0 ? ComponentAction.Kind.START : ComponentAction.Kind.REACT, fired, needs, unless)
                .ifPresent(found::add);
    }

    private void include(int position, LocalTransition transition, List<Literal> literals) {
        int starts = transition.spontaneous() ? 1 : 0;
        transition.takes().forEach(take -> tokensLeft[take.place()] -= take.weight());
        fired.add(candidates.get(position));
        needs.addAll(literals);
        starters += starts;
        decideIfViable(position + 1);
        starters -= starts;
        needs.subList(needs.size() - literals.size(), needs.size()).clear();
        fired.removeLast();
        transition.takes().forEach(take -> tokensLeft[take.place()] += take.weight());
    }

    private void decideIfViable(int position) {
        for (Rival rival : rivals) {
            if (!rival.contested() && needs.containsAll(rival.literals())) {
                return;
            }
        }
        if (decisions < DECISIONS_WITHOUT_LOOKING || tries >= MAX_TRIES || !isDeadEnd(position)) {
            decide(position);
        }
    }

    /** Whether a rival that has all its literals keeps its tokens, whichever candidates from a position on fire. */
    private boolean isDeadEnd(int position) {
        int[] leftOut = rivals.stream()
                .filter(rival -> fits(rival.transition()) && needs.containsAll(rival.literals()))
                .mapToInt(Rival::index)
                .toArray();
        if (leftOut.length == 0) {
            return false;
        }
        if (crowding == null) {
            crowding = new CrowdingSearch(
                    net.transitions().stream().map(ActionSearch::contender).toList(),
                    marking.length,
                    (place, count) -> marking[place] >= count,
                    () -> {
                        Interruption.poll();
                        return ++tries <= MAX_TRIES;
                    });
        }
        int[] undecided = candidates.subList(position, candidates.size()).stream()
                .filter(index -> !isBarred(net.transitions().get(index)))
                .mapToInt(Integer::intValue)
                .toArray();
        return crowding.isDeadEnd(Ints.toArray(fired), leftOut, undecided);
    }

    /** The environment may supply any input. */
    private static CrowdingSearch.Contender contender(LocalTransition transition) {
        return new CrowdingSearch.Contender(
                transition.takes(),
                transition.triggers().stream()
                        .filter(trigger -> trigger.input() == Trigger.NO_INPUT)
                        .map(Trigger::drivers)
                        .toList());
    }

    private boolean isBarred(LocalTransition transition) {
        return transition.spontaneous() && starters > 0 && net.rules().firing() == Rules.Firing.SINGLE;
    }

    /** Returns what the environment must supply for the transition to join, or nothing if it cannot. */
    private Optional<List<Literal>> literals(LocalTransition transition) {
        List<Literal> literals = new ArrayList<>(transition.conditions());
        for (Trigger trigger : transition.triggers()) {
            if (!hasFiredDriver(trigger)) {
                if (trigger.input() == Trigger.NO_INPUT) {
                    return Optional.empty();
                }
                literals.add(new Literal(trigger.input(), true));
            }
        }
        for (Literal literal : literals) {
            if (needs.contains(literal.negated())) {
                return Optional.empty();
            }
        }
        return Optional.of(literals);
    }

    /** A trigger may have thousands of drivers, and a step has few transitions. */
    private boolean hasFiredDriver(Trigger trigger) {
        for (Integer transition : fired) {
            if (trigger.drivers().contains(transition)) {
                return true;
            }
        }
        return false;
    }

    private boolean fits(LocalTransition transition) {
        for (Transition.Take take : transition.takes()) {
            if (tokensLeft[take.place()] < take.weight()) {
                return false;
            }
        }
        return true;
    }
}

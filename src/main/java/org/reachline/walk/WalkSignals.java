package org.reachline.walk;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;

/**
 * Tells other listeners, once a walk has arrived, which formulas hold and what the last move has fired. A formula is evaluated
 * again only after a step has touched one of its places. It must hear of each move before they do. One thread uses it at a time.
 */
final class WalkSignals implements WalkListener {
    private final Model model;
    private final @Nullable Table[] tables;
    private Table table = new Table(0, 0);
    private int configuration;
    private int[] marking = {};

    /** Counts all moves and beginnings, from 1. */
    private long moveNumber;

    private boolean entering;

    /** A formula of one configuration, with its value if that is known. */
    final class Condition {
        private final Formula formula;
        private boolean known;
        private boolean value;

        private Condition(Formula formula) {
            this.formula = formula;
        }

        /** The walk is in the condition's configuration. */
        boolean holds() {
            if (!known) {
                value = formula.holds(marking);
                known = true;
            }
            return value;
        }
    }

    /** What is kept for one configuration. */
    private static final class Table {
        final Map<Formula, Condition> conditions = new HashMap<>();
        final List<Condition> all = new ArrayList<>();
        final IdentityHashMap<StateFormula, Condition> byStateFormula = new IdentityHashMap<>();
        final IdentityHashMap<StateFormula.Fires, int[]> steps = new IdentityHashMap<>();
        final Condition[][] readers;

        /** For each transition, the number of the last move that has fired it, or 0. */
        final long[] lastFirings;

        Table(int places, int transitions) {
            readers = new Condition[places][0];
            lastFirings = new long[transitions];
        }
    }

    WalkSignals(Model model) {
        this.model = model;
        tables = new Table[model.configurations().size()];
    }

    /** Whether the marking alone tells a formula's value. It does for a spontaneous transition without a window. */
    static boolean readsOnlyTheMarking(StateFormula formula, Model model) {
        return formula.parts().allMatch(part -> switch (part) {
            case StateFormula.Marking _, StateFormula.Not _, StateFormula.And _ -> true;
            case StateFormula.Fires(List<List<Integer>> transitions) -> {
                boolean plain = true;
                for (int index = 0; index < transitions.size(); index++) {
                    List<Transition> all = model.configurations().get(index).transitions();
                    plain &= transitions.get(index).stream().map(all::get).allMatch(WalkSignals::firesIfEnabled);
                }
                yield plain;
            }
            default -> false;
        });
    }

    private static boolean firesIfEnabled(Transition transition) {
        return transition.spontaneous()
                && transition.takes().stream().noneMatch(take -> take.earliest() > 0 || take.hasDeadline());
    }

    /** Takes a formula that {@link #readsOnlyTheMarking}, and returns it for the present configuration. */
    Condition condition(StateFormula formula) {
        Condition condition = table.byStateFormula.get(formula);
        if (condition == null) {
            condition = condition(ofMarking(formula));
            table.byStateFormula.put(formula, condition);
        }
        return condition;
    }

    private Formula ofMarking(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking(List<Formula> formulas) -> formulas.get(configuration);
            case StateFormula.Not(StateFormula operand) -> new Formula.Not(ofMarking(operand));
            case StateFormula.And(List<StateFormula> operands) ->
                new Formula.And(operands.stream().map(this::ofMarking).toList());
            case StateFormula.Fires(List<List<Integer>> transitions) ->
                new Formula.Or(transitions.get(configuration).stream()
                        .map(model.configurations().get(configuration).transitions()::get)
                        .map(Transition::enabling)
                        .toList());
            default -> throw new IllegalArgumentException("the marking does not tell " + formula);
        };
    }

    /** Takes a formula of the present configuration. */
    Condition condition(Formula formula) {
        return table.conditions.computeIfAbsent(formula, _ -> {
            Condition condition = new Condition(formula);
            table.all.add(condition);
            formula.places().distinct().forEach(place -> {
                Condition[] readers = Arrays.copyOf(table.readers[place], table.readers[place].length + 1);
                readers[readers.length - 1] = condition;
                table.readers[place] = readers;
            });
            return condition;
        });
    }

    /** Returns those of the present configuration. */
    int[] transitions(StateFormula.Fires fires) {
        int[] transitions = table.steps.get(fires);
        if (transitions == null) {
            transitions = Ints.toArray(fires.transitions().get(configuration));
            table.steps.put(fires, transitions);
        }
        return transitions;
    }

    /** Whether the last move was a step with one of some transitions. */
    boolean justFired(int[] transitions) {
        for (int transition : transitions) {
            if (table.lastFirings[transition] == moveNumber) {
                return true;
            }
        }
        return false;
    }

    /** Whether the walk has just begun, or has just taken a switch. */
    boolean justEntered() {
        return entering;
    }

    boolean wasEntered(int someConfiguration) {
        return tables[someConfiguration] != null;
    }

    /** Returns the transitions of a configuration that any walk has fired. */
    BitSet fired(int someConfiguration) {
        BitSet fired = new BitSet();
        Table own = tables[someConfiguration];
        for (int transition = 0; own != null && transition < own.lastFirings.length; transition++) {
            fired.set(transition, own.lastFirings[transition] > 0);
        }
        return fired;
    }

    @Override
    public void began(WalkState initial) {
        moveNumber++;
        entering = true;
    }

    @Override
    public void switching(WalkState before, long wait, int switchIndex) {
        began(before);
    }

    @Override
    public void firing(WalkState before, long wait, int[] transitions, int count) {
        moveNumber++;
        entering = false;
        WalkNet net = before.net();
        for (int index = 0; index < count; index++) {
            table.lastFirings[transitions[index]] = moveNumber;
            int[] changes = net.transitions[transitions[index]].changes;
            for (int pair = 0; pair < changes.length; pair += 2) {
                forget(changes[pair]);
            }
        }
    }

    private void forget(int place) {
        for (Condition reader : table.readers[place]) {
            reader.known = false;
        }
    }

    @Override
    public void arrived(WalkState state) {
        if (entering) {
            configuration = state.configuration();
            marking = state.marking();
            Table own = tables[configuration];
            table = own != null ? own : new Table(state.net().declaredMarking.length, state.net().transitions.length);
            tables[configuration] = table;
            table.all.forEach(condition -> condition.known = false);
        }
    }
}

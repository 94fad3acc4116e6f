package org.reachline.compose.relation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.compose.diagram.Meter;

/**
 * Boolean functions of numbered signals, as binary decision diagrams. A function is an int, and equal functions are
 * equal ints. These stay tiny: they speak only of the signals that cross one cut between levels.
 */
final class Constraints {
    static final int FALSE = 0;
    static final int TRUE = 1;

    private static final int BYTES_PER_ENTRY = 112;
    private static final int WORK_PER_ENTRY = 8;

    private record Decision(int signal, int whenFalse, int whenTrue) {}

    private record Choice(int condition, int then, int otherwise) {}

    private final Meter meter;
    private final List<Decision> decisions = new ArrayList<>();
    private final Map<Decision, Integer> numbers = new HashMap<>();
    private final Map<Choice, Integer> choices = new HashMap<>();

    Constraints(Meter meter) {
        this.meter = meter;
        decisions.add(new Decision(Integer.MAX_VALUE, FALSE, FALSE));
        decisions.add(new Decision(Integer.MAX_VALUE, TRUE, TRUE));
    }

    int signal(int signal, boolean holds) {
        return holds ? decide(signal, FALSE, TRUE) : decide(signal, TRUE, FALSE);
    }

    int and(int left, int right) {
        return choose(left, right, FALSE);
    }

    int or(int left, int right) {
        return choose(left, TRUE, right);
    }

    int not(int function) {
        return choose(function, FALSE, TRUE);
    }

    /** Returns what the function demands of the other signals, if these may be anything. */
    int forget(int function, BitSet signals) {
        return forget(function, signals, new HashMap<>());
    }

    private int forget(int function, BitSet signals, Map<Integer, Integer> done) {
        Decision decision = decisions.get(function);
        if (decision.signal() >= signals.length()) {
            return function;
        }
        Integer result = done.get(function);
        if (result == null) {
            int whenFalse = forget(decision.whenFalse(), signals, done);
            int whenTrue = forget(decision.whenTrue(), signals, done);
            result = signals.get(decision.signal())
                    ? or(whenFalse, whenTrue)
                    : decide(decision.signal(), whenFalse, whenTrue);
            done.put(function, result);
        }
        return result;
    }

    private int choose(int condition, int then, int otherwise) {
        if (condition == TRUE || then == otherwise) {
            return then;
        }
        if (condition == FALSE) {
            return otherwise;
        }
        if (then == TRUE && otherwise == FALSE) {
            return condition;
        }
        Choice choice = new Choice(condition, then, otherwise);
        Integer result = choices.get(choice);
        if (result == null) {
            int signal = Math.min(top(condition), Math.min(top(then), top(otherwise)));
            result = decide(signal, branch(choice, signal, false), branch(choice, signal, true));
            meter.allocate(BYTES_PER_ENTRY);
            meter.spend(WORK_PER_ENTRY);
            choices.put(choice, result);
        }
        return result;
    }

    private int branch(Choice choice, int signal, boolean holds) {
        return choose(
                given(choice.condition(), signal, holds),
                given(choice.then(), signal, holds),
                given(choice.otherwise(), signal, holds));
    }

    private int top(int function) {
        return decisions.get(function).signal();
    }

    private int given(int function, int signal, boolean holds) {
        Decision decision = decisions.get(function);
        if (decision.signal() != signal) {
            return function;
        }
        return holds ? decision.whenTrue() : decision.whenFalse();
    }

    private int decide(int signal, int whenFalse, int whenTrue) {
        if (whenFalse == whenTrue) {
            return whenFalse;
        }
        return numbers.computeIfAbsent(new Decision(signal, whenFalse, whenTrue), decision -> {
            meter.allocate(BYTES_PER_ENTRY);
            decisions.add(decision);
            return decisions.size() - 1;
        });
    }
}

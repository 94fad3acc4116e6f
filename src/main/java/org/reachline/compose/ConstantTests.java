package org.reachline.compose;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.task.Task;

/**
 * Decides the tests of places whose tokens never change, such as options and recipe flags. Their readers then have fewer
 * inputs, and so smaller spaces, and a flag that every station reads no longer pulls the order of levels together.
 */
final class ConstantTests {

    private ConstantTests() {}

    /** Returns a task with the same graph and the same numbers for everything. */
    static Task decided(Task task) {
        Model model = task.model();
        List<BitSet> changing = changingPlaces(model);
        return task.withConfigurations(IntStream.range(0, changing.size())
                .mapToObj(index -> decided(model.configurations().get(index), changing.get(index)))
                .toList());
    }

    /** Returns each configuration's places that a transition touches, or to which a switch may carry other tokens. */
    private static List<BitSet> changingPlaces(Model model) {
        List<BitSet> changing = new ArrayList<>();
        for (Configuration net : model.configurations()) {
            BitSet touched = new BitSet();
            net.transitions().stream().flatMapToInt(Transition::touchedPlaces).forEach(touched::set);
            changing.add(touched);
        }
        boolean grew = true;
        while (grew) {
            grew = false;
            for (Switch change : model.switches()) {
                for (Switch.KeptPlace kept : change.kept()) {
                    BitSet target = changing.get(change.target());
                    if (!target.get(kept.target())
                            && (changing.get(change.source()).get(kept.source())
                                    || tokens(model.configurations().get(change.source()), kept.source())
                                            != tokens(model.configurations().get(change.target()), kept.target()))) {
                        target.set(kept.target());
                        grew = true;
                    }
                }
            }
        }
        return changing;
    }

    private static int tokens(Configuration net, int place) {
        return net.places().get(place).tokens();
    }

    private static Configuration decided(Configuration net, BitSet changing) {
        int[] declared = IntStream.range(0, net.places().size())
                .map(place -> tokens(net, place))
                .toArray();
        List<Transition> transitions = net.transitions().stream()
                .map(transition -> new Transition(
                        transition.name(),
                        transition.takes(),
                        transition.puts(),
                        open(transition, declared, changing),
                        transition.triggers(),
                        transition.needsAllTriggers(),
                        transition.anytime(),
                        transition.location()))
                .toList();
        return new Configuration(
                net.name(), net.places(), transitions, net.invariants(), net.instances(), net.location());
    }

    private static List<TokenCondition> open(Transition transition, int[] declared, BitSet changing) {
        return transition.passesIf(test -> test.mayHold(declared, changing))
                ? open(new TokenCondition.Junction(true, transition.guard()), declared, changing)
                        .conjuncts()
                : List.of(Transition.Test.NEVER);
    }

    /** Drops the operands of a condition that always hold or always fail. It is not itself one of those that fail. */
    private static TokenCondition open(TokenCondition condition, int[] declared, BitSet changing) {
        if (!(condition instanceof TokenCondition.Junction junction)) {
            return condition;
        }
        return TokenCondition.join(
                junction.needsAll(),
                junction.operands().stream()
                        .filter(operand -> operand.holdsIf(test -> test.mayHold(declared, changing))
                                && !operand.holdsIf(test -> !test.negated().mayHold(declared, changing)))
                        .map(operand -> open(operand, declared, changing))
                        .toList());
    }
}

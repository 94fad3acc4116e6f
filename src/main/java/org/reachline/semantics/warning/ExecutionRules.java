package org.reachline.semantics.warning;

import java.util.List;
import java.util.function.IntPredicate;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.ReactionNames;

/** Finds the warning {@code execution_rules}. Runtimes of IEC 61499 differ, so a result says whose rules it rests on. */
final class ExecutionRules {
    private static final String RULES =
            "function blocks run by the rules of 4diac FORTE 3: one queue, first in first out; "
                    + "a reaction takes no time, and no input comes during one; timers that are due together expire in any order";

    private ExecutionRules() {}

    /** Whether a basic instance was made from function blocks. */
    static boolean isController(Configuration net, Instance instance) {
        return !instance.path().isEmpty()
                && instance.places().stream()
                        .anyMatch(place -> ReactionNames.isGenerated(
                                net.places().get(place).name()));
    }

    /** Returns at most one warning. The test tells the configurations in which it is not allowed. */
    static List<Warning> of(Model model, IntPredicate judged) {
        for (int index = 0; index < model.configurations().size(); index++) {
            Configuration net = model.configurations().get(index);
            for (Instance instance : judged.test(index) ? Standstill.basicInstances(net) : List.<Instance>of()) {
                if (isController(net, instance)) {
                    return List.of(new Warning(
                            Warning.Kind.EXECUTION_RULES,
                            instance.location(),
                            RULES,
                            List.of(new Warning.Subject("FORTE", null))));
                }
            }
        }
        return List.of();
    }
}

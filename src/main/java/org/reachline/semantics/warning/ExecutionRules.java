package org.reachline.semantics.warning;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.ReactionNames;

/** Finds the warning {@code execution_rules}. Runtimes of IEC 61499 differ, so a result says whose rules it rests on. */
final class ExecutionRules {
    private static final String RULES =
            "function blocks run by the rules of 4diac FORTE 3: one queue, first in first out; "
                    + "a reaction takes no time, and no input comes during one; timers that are due together expire in any order";
    private static final String EARLY_STOP =
            " may be stopped or restarted by a later reaction; that always cancels it here, but FORTE misses it in the millisecond of the START";

    private ExecutionRules() {}

    /** Whether a basic instance was made from function blocks. */
    static boolean isController(Configuration net, Instance instance) {
        return !instance.path().isEmpty()
                && instance.places().stream()
                        .anyMatch(place -> ReactionNames.isGenerated(
                                net.places().get(place).name()));
    }

    /**
     * Returns at most one warning of the rules, and one for each timer that FORTE might not stop. The test tells the configurations in
     * which they are not allowed.
     */
    static List<Warning> of(Model model, IntPredicate judged) {
        Map<String, Warning> bySubject = new LinkedHashMap<>();
        for (int index = 0; index < model.configurations().size(); index++) {
            Configuration net = model.configurations().get(index);
            for (Instance instance : judged.test(index) ? Standstill.basicInstances(net) : List.<Instance>of()) {
                if (isController(net, instance)) {
                    add(bySubject, "FORTE", instance.location(), RULES);
                    instance.transitions().stream()
                            .map(net.transitions()::get)
                            .forEach(transition -> ReactionNames.stoppedEarly(transition.name())
                                    .ifPresent(
                                            timer -> add(bySubject, timer, transition.location(), timer + EARLY_STOP)));
                }
            }
        }
        return List.copyOf(bySubject.values());
    }

    private static void add(Map<String, Warning> bySubject, String subject, Location location, String message) {
        bySubject.putIfAbsent(
                subject,
                new Warning(
                        Warning.Kind.EXECUTION_RULES, location, message, List.of(new Warning.Subject(subject, null))));
    }
}

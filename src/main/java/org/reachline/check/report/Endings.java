package org.reachline.check.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.decide.KeepLoss;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.ReactionNames;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.TimeLockSearch;
import org.reachline.semantics.warning.Standstill;

/** Says what is wrong with the last state of a counterexample. */
public final class Endings {
    private Endings() {}

    /** Returns, for example, "Deadlock in Slow". */
    public static String title(Counterexample counterexample) {
        return switch (counterexample.kind()) {
            case DEADLOCK -> "Deadlock in " + counterexample.configuration();
            case INVARIANT ->
                "Invariant " + counterexample.invariant() + " violated in " + counterexample.configuration();
            case PROPERTY ->
                "Property " + counterexample.property() + " fails"
                        + (counterexample.site() == null ? "" : " in " + counterexample.site());
        };
    }

    /** Returns what each module waits for at a deadlock or standstill, the loop of a time lock, the tokens that make an invariant false, or those that a switch loses. */
    public static List<String> explain(Model model, Counterexample counterexample, State end) {
        if (counterexample.traceLeftOut() != null) {
            return List.of(counterexample.traceLeftOut());
        }
        if (counterexample.concernsClaim()) {
            return whereItEnds(model, counterexample, end);
        }
        if (counterexample.endsInLostEvent()) {
            return List.of(
                    "the last step loses the event, and leads to " + Wording.some(Markings.describe(model, end)));
        }
        if (counterexample.endsInStandstill()) {
            return waits(model, end);
        }
        if (counterexample.endsInTimeLock()) {
            List<Transition> loop = new TimeLockSearch(model, new Interpreter(model)).loopFrom(end);
            Set<String> shown = Set.copyOf(
                    ReactionNames.shown(loop.stream().map(Transition::name).toList()));
            return loop.isEmpty()
                    ? List.of("steps go on for ever in no time, in a loop that is too long to list")
                    : loop.stream()
                            .filter(transition -> shown.contains(transition.name()))
                            .map(transition -> transition.location() + ": " + ReactionNames.spelled(transition.name())
                                    + " fires for ever, in no time")
                            .toList();
        }
        return switch (counterexample.kind()) {
            case PROPERTY ->
                KeepLoss.in(model).stream()
                        .filter(loss -> loss.occursIn(end))
                        .map(loss -> lost(loss, model, end))
                        .toList();
            case DEADLOCK -> waits(model, end);
            case INVARIANT -> {
                Configuration configuration = model.configurations().get(end.configuration());
                yield configuration.invariants().stream()
                        .filter(invariant -> invariant.name().equals(counterexample.invariant()))
                        .map(invariant -> invariant.location() + ": false"
                                + tokens(invariant.formula().places(), configuration, end))
                        .toList();
            }
        };
    }

    static String repeatsFrom(int loop) {
        return "the steps from " + Wording.number(loop + 1L) + " on repeat for ever";
    }

    private static List<String> whereItEnds(Model model, Counterexample counterexample, State end) {
        List<String> lines = new ArrayList<>();
        Interpreter interpreter = new Interpreter(model);
        if (counterexample.loop() != null) {
            lines.add(repeatsFrom(counterexample.loop()));
        } else if (interpreter.longestWait(end) == Long.MAX_VALUE) {
            lines.add("nothing falls due any more");
        }
        lines.add(counterexample.configuration() + ": " + String.join(", ", Markings.describe(model, end)));
        if (interpreter.isDeadlock(end)) {
            lines.addAll(waits(model, end));
        }
        return lines;
    }

    private static List<String> waits(Model model, State end) {
        List<Suspect> suspects = suspectsAtDeadlock(model, end);
        boolean telling = !suspects.stream().allMatch(Suspect::cause);
        return suspects.stream()
                .flatMap(suspect -> suspect.reasons().stream()
                        .map(reason -> suspect.module() + ": " + reason
                                + (telling && suspect.cause() ? "  <- likely cause" : "")))
                .toList();
    }

    private static String lost(KeepLoss loss, Model model, State end) {
        Configuration source = model.configurations().get(end.configuration());
        Stream<Integer> moved = loss.places()
                .filter(place ->
                        end.marking()[place] != source.places().get(place).tokens());
        return "%s: switch %s is open, and would restart %s%s"
                .formatted(
                        loss.change().location(),
                        loss.change().name(),
                        Wording.some(
                                loss.restarted().stream().map(Instance::path).toList()),
                        tokens(moved, source, end));
    }

    /** Returns the modules that wait, the likeliest cause first. */
    static List<Suspect> suspectsAtDeadlock(Model model, State end) {
        return Standstill.at(model, end).stream()
                .sorted(Comparator.comparing(Standstill::cause).reversed().thenComparing(Standstill::role))
                .map(waiting -> new Suspect(
                        waiting.instance(),
                        waiting.reasons().stream()
                                .map(reason -> within(waiting.instance(), reason))
                                .toList(),
                        waiting.cause()))
                .toList();
    }

    private static String within(String instance, String reason) {
        return reason.startsWith(instance + ".") ? reason.substring(instance.length() + 1) : reason;
    }

    private static String tokens(Stream<Integer> places, Configuration configuration, State state) {
        String tokens = places.distinct()
                .filter(place -> !ReactionNames.isGenerated(
                        configuration.places().get(place).name()))
                .map(place -> configuration.places().get(place).name() + " = " + state.marking()[place])
                .collect(Collectors.joining(", "));
        return tokens.isEmpty() ? "" : " with " + tokens;
    }
}

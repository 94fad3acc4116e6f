package org.reachline.check.comparison;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.ReactionNames;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;

/**
 * An ECC meets its {@code never_stops} only by reactions to events and timers that did not move it in the old model, as when a lamp
 * test loops in a jam. {@link LiveSteps} cannot see that, since one transition marks all moves of an ECC. Not thread-safe.
 */
final class StoppedCharts implements Easing {
    private final CheckedModel old;
    private final CheckedModel revised;
    private final FurtherChecks further;

    /** The revision's properties by their titles, with only the reactions to old causes as their steps. */
    private final Map<String, Property> narrowed = new HashMap<>();

    StoppedCharts(CheckedModel old, CheckedModel revised, FurtherChecks further) {
        this.old = old;
        this.revised = revised;
        this.further = further;
    }

    @Override
    public Stream<String> details(Property property, List<Property> counterparts) {
        SetMultimap<String, String> now = causes(revised, List.of(property));
        if (now.isEmpty() || !(property.claim() instanceof Claim.Holds live)) {
            return Stream.empty();
        }
        SetMultimap<String, String> before = causes(old, counterparts);
        if (now.keySet().stream()
                .allMatch(mark -> !before.containsKey(mark) || before.get(mark).containsAll(now.get(mark)))) {
            return Stream.empty();
        }
        narrowed.put(
                property.title(), property.withClaim(new Claim.Holds(narrow(live.formula(), before), live.scope())));
        return Stream.of("");
    }

    /** Returns what sets off the moves that some properties ask for, by the name of the transition that marks them. */
    private static SetMultimap<String, String> causes(CheckedModel side, List<Property> properties) {
        SetMultimap<String, String> causes = HashMultimap.create();
        for (Property property : properties) {
            LiveSteps.in(property.claim()).ifPresent(steps -> {
                for (int index = 0; index < side.nets().size(); index++) {
                    List<Transition> all = side.nets().get(index).transitions();
                    List<Integer> own = steps.transitions().get(index);
                    if (property.claim().scope().judges(index) && own.size() == 1) {
                        Transition mark = all.get(own.getFirst());
                        reactions(mark, all).forEach(reaction -> causes.put(mark.name(), causeOf(all.get(reaction))));
                    }
                }
            });
        }
        return causes;
    }

    /** Returns none unless the transition marks the moves of an ECC. */
    private static Stream<Integer> reactions(Transition mark, List<Transition> all) {
        return mark.triggers().stream()
                .flatMap(List::stream)
                .filter(driver -> mark.name().endsWith(".moves")
                        && ReactionNames.told(all.get(driver).name())
                                .filter(told -> mark.name().startsWith(told.instance() + "."))
                                .isPresent());
    }

    private static String causeOf(Transition reaction) {
        return ReactionNames.spelledCause(reaction.name());
    }

    private StateFormula narrow(StateFormula formula, SetMultimap<String, String> causes) {
        return switch (formula) {
            case Fires(var marks) ->
                new Fires(IntStream.range(0, marks.size())
                        .mapToObj(index -> narrow(
                                marks.get(index), revised.nets().get(index).transitions(), causes))
                        .toList());
            case StateFormula.Not(var operand) -> new StateFormula.Not(narrow(operand, causes));
            case StateFormula.And(var operands) ->
                new StateFormula.And(
                        operands.stream().map(one -> narrow(one, causes)).toList());
            case StateFormula.ExistsUntil(var through, var goal) ->
                new StateFormula.ExistsUntil(narrow(through, causes), narrow(goal, causes));
            case StateFormula.AllUntil(var through, var goal) ->
                new StateFormula.AllUntil(narrow(through, causes), narrow(goal, causes));
            case StateFormula.ExistsNext(var operand) -> new StateFormula.ExistsNext(narrow(operand, causes));
            case StateFormula.Marking _, StateFormula.Deadlock _, StateFormula.FiresUnless _ -> formula;
        };
    }

    private static List<Integer> narrow(List<Integer> steps, List<Transition> all, SetMultimap<String, String> causes) {
        return steps.stream()
                .flatMap(step -> {
                    Transition mark = all.get(step);
                    return causes.containsKey(mark.name())
                            ? reactions(mark, all)
                                    .filter(reaction -> causes.containsEntry(mark.name(), causeOf(all.get(reaction))))
                            : Stream.of(step);
                })
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public CompletableFuture<Answers<Question>> ask(CheckedModel side, List<Question> questions) {
        // The old model has no other causes than its own.
        return side.equals(revised)
                ? further.refute(
                        side.parsed,
                        Maps.toMap(questions, one -> narrowed.getOrDefault(one.property.title(), one.property)))
                : CompletableFuture.completedFuture(Answers.none());
    }

    @Override
    public String statement(Question question) {
        return "property " + question.property.name() + " is met only by reactions to further events";
    }
}

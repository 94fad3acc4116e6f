package org.reachline.check.comparison;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.decide.KeepLoss;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Assumption;
import org.reachline.model.language.text.OpenInput;

/**
 * Tells whether two flat models differ only in names and order, so that every verdict on one is a verdict on the other, and every
 * obligation of one an obligation of the other.
 *
 * <p>The {@link SharedNames} must stay with their parts, unless everything has kept its position. So an invariant that moves to a
 * twin of the instance that it watched is an edit, while renumbering the stations is none.
 */
final class SameModel {
    private SameModel() {}

    /** A controller's net does not show a bound that none of its values comes near, so its outline and its ranges must agree too. */
    static boolean test(CheckedModel old, CheckedModel revised) {
        return haveSameNets(old, revised)
                && ControllerLimits.areAlike(old, revised)
                && (old.controllers.isEmpty() || haveSameNets(old.outline(), revised.outline()));
    }

    private static boolean haveSameNets(CheckedModel old, CheckedModel revised) {
        return plant(old).mayBeLike(plant(revised))
                && (withSharedNames(old, revised).isLike(withSharedNames(revised, old))
                        || withPositions(old).isLike(withPositions(revised)));
    }

    private static NamelessForm withSharedNames(CheckedModel side, CheckedModel other) {
        NamelessForm form = whole(side);
        SharedNames.label(form, side, other);
        return form;
    }

    private static NamelessForm withPositions(CheckedModel side) {
        NamelessForm form = whole(side);
        for (int index = 0; index < side.nets().size(); index++) {
            form.label(index, "configuration " + index);
            for (int place = 0; place < side.nets().get(index).places().size(); place++) {
                form.labelPlaces(index, "place " + place, List.of(place));
            }
        }
        return form;
    }

    private static NamelessForm plant(CheckedModel side) {
        return new NamelessForm(
                side.model(), IntStream.range(0, side.nets().size()).boxed().toList());
    }

    /** Returns the model with all that it asks of itself, and all that its text shows. The pattern names every part. */
    private static NamelessForm whole(CheckedModel side) {
        NamelessForm form = plant(side);
        switch (side.parsed) {
            case ParsedModel(
                    var model,
                    var openInputs,
                    var requiredEvents,
                    var unkeptInstances,
                    var droppedInvariants,
                    /* bases: as gaps */ var _,
                    /* guard hashes: in the nets */ var _,
                    var findingRules,
                    var properties,
                    /* output readings: in the claims */ var _,
                    var assumptions,
                    var idleLines,
                    /* unread tool data: undecided */ var _) -> {
                form.label(model.initial(), "unit " + model.unit());
                idleLines.forEach(line -> form.label(model.initial(), "idle " + line.name()));
                properties.forEach(form::add);
                requiredEvents.forEach(form::add);
                labelOpenInputs(openInputs, side, form);
                labelRanges(side, form);
                KeepLoss.in(model)
                        .forEach(loss -> form.label(loss.change().source(), KeepLoss.PROPERTY, loss.harmless()));
                unkeptInstances.forEach(unkept -> form.label(
                        unkept.change().source(),
                        "unkept",
                        KeepLoss.harmless(
                                unkept.change(),
                                side.nets().get(unkept.change().source()),
                                IntStream.range(unkept.firstPlace(), unkept.endPlace())
                                        .boxed())));
                droppedInvariants.forEach(dropped -> form.label(side.indexOf(dropped.configuration()), "drops"));
                for (Assumption assumption : assumptions) {
                    String where = assumption.configuration();
                    form.label(
                            where == null ? model.initial() : side.indexOf(where),
                            assumption.keyword() + (where == null));
                }
                InheritanceGaps.in(side, side.names())
                        .forEach(gap -> form.label(
                                side.indexOf(gap.where()),
                                "lacks " + gap.lacked().kind()));
                for (Configuration net : side.nets()) {
                    int index = side.indexOf(net.name());
                    if (!assumptions.isEmpty()) {
                        side.assumed(net.name())
                                .lines
                                .forEach((line, transition) ->
                                        form.labelTransitions(index, line.keyword(), List.of(List.of(transition))));
                    }
                    net.invariants().forEach(invariant -> form.label(index, "invariant", invariant.formula()));
                    form.label(
                            index,
                            Obligations.builtIn(findingRules, net.name())
                                    .map(rule -> rule.kind() + rule.name())
                                    .toList()
                                    .toString());
                }
            }
        }
        return form;
    }

    /** Keeps each range with its controller, among twins too, and with its variable. */
    private static void labelRanges(CheckedModel side, NamelessForm form) {
        for (RangedPlaces one : RangedPlaces.in(side)) {
            var ranged = Maps.filterValues(one.settings().variables(), values -> values.range() != null);
            form.labelPlaces(
                    one.configuration(),
                    "ranges "
                            + ranged.values().stream()
                                    .map(Object::toString)
                                    .sorted()
                                    .toList(),
                    KeepLoss.placesOf(one.instance()).toList());
            ranged.forEach((name, values) -> form.labelPlaces(
                    one.configuration(), "range " + values, one.byVariable().get(name)));
        }
    }

    /** A flat model has no inputs, so the places of their instance stand for them. */
    private static void labelOpenInputs(List<OpenInput> inputs, CheckedModel side, NamelessForm form) {
        var byInstance = Multimaps.index(
                inputs,
                input -> List.of(
                        input.configuration(),
                        input.path().substring(0, input.path().lastIndexOf('.'))));
        for (int index = 0; index < side.nets().size(); index++) {
            for (Instance instance : Traverser.forTree(Instance::children)
                    .breadthFirst(side.nets().get(index).instances())) {
                int open = byInstance.get(List.of(index, instance.path())).size();
                if (open > 0) {
                    form.labelPlaces(
                            index,
                            "open inputs " + open,
                            KeepLoss.placesOf(instance).toList());
                }
            }
        }
    }
}

package org.reachline.check.comparison;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.check.KeepLoss;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Place;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;

/**
 * Tells whether two flat models differ only in names and order, so that every verdict on one is a verdict on the other.
 *
 * <p>A name that both have must stay with its configuration or place, unless everything has kept its position. So an
 * invariant that moves to a twin of the instance that it watched is an edit, while renumbering the stations is none.
 */
final class SameModel {
    private SameModel() {}

    static boolean test(CheckedModel old, CheckedModel revised) {
        return withSharedNames(old, revised).isLike(withSharedNames(revised, old))
                || withPositions(old).isLike(withPositions(revised));
    }

    private static NamelessForm withSharedNames(CheckedModel side, CheckedModel other) {
        NamelessForm form = whole(side);
        for (Configuration net : side.nets()) {
            if (other.has(net.name())) {
                int index = side.indexOf(net.name());
                form.label(index, "configuration " + net.name());
                Set<String> shared =
                        Set.copyOf(Lists.transform(other.net(net.name()).places(), Place::name));
                for (int place = 0; place < net.places().size(); place++) {
                    String name = net.places().get(place).name();
                    if (shared.contains(name)) {
                        form.label(index, "place " + name, reading(place));
                    }
                }
            }
        }
        return form;
    }

    private static NamelessForm withPositions(CheckedModel side) {
        NamelessForm form = whole(side);
        for (int index = 0; index < side.nets().size(); index++) {
            form.label(index, "configuration " + index);
            for (int place = 0; place < side.nets().get(index).places().size(); place++) {
                form.label(index, "place " + place, reading(place));
            }
        }
        return form;
    }

    /** Returns the model with all that it asks of itself. */
    private static NamelessForm whole(CheckedModel side) {
        NamelessForm form = new NamelessForm(
                side.model(), IntStream.range(0, side.nets().size()).boxed().toList());
        side.parsed.properties().forEach(form::add);
        side.parsed.requiredEvents().forEach(form::add);
        KeepLoss.in(side.model())
                .forEach(loss -> form.label(loss.change().source(), KeepLoss.PROPERTY, loss.harmless()));
        FindingRules rules = side.parsed.findingRules();
        for (Configuration net : side.nets()) {
            int index = side.indexOf(net.name());
            net.invariants().forEach(invariant -> form.label(index, "invariant", invariant.formula()));
            rules.denied().forEach(what -> form.label(index, "deny " + what));
            Stream.of(Allowance.values())
                    .filter(what -> rules.allows(what, net.name()))
                    .forEach(what -> form.label(index, "allow " + what));
        }
        return form;
    }

    private static Formula reading(int place) {
        return new Formula.Comparison(
                new Formula.Sum(List.of(place), 0), Formula.Relation.AT_LEAST, new Formula.Sum(List.of(), 0));
    }
}

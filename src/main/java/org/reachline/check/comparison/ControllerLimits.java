package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.comparison.ControllerSuccessions.Succession;
import org.reachline.model.language.ControllerSettings;
import org.reachline.model.language.ControllerSettings.Values;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.RuntimeFault;

/**
 * Finds the options of controllers by which a revision checks less. A variable's range is a bound, and may only narrow. The range of an
 * input, and the events that may come from outside, say what is tried, and may only grow. Immutable.
 */
final class ControllerLimits {
    /** The most values that {@code counters_have_ranges} leaves a variable without a range. */
    private static final BigInteger MOST_VALUES = BigInteger.valueOf(256);

    private final List<Loss> losses = new ArrayList<>();
    private final Set<Finding> unasked = new HashSet<>();

    ControllerLimits(CheckedModel old, CheckedModel revised) {
        for (Succession one : ControllerSuccessions.between(old, revised)) {
            one.before()
                    .variables()
                    .forEach((name, values) -> compare(
                            one.prefix(), name, values, one.after().variables().get(name), one.where()));
            compare(one);
            compareReplacedInputs(one);
        }
    }

    /**
     * Whether each variable has kept its range, given that {@link SameModel} finds the ranges on the same places. Controllers with new names
     * are paired in any way.
     */
    static boolean areAlike(CheckedModel old, CheckedModel revised) {
        IdentityHashMap<ControllerSettings, Set<String>> stored = new IdentityHashMap<>();
        Stream.of(old, revised)
                .flatMap(side -> RangedPlaces.in(side).stream())
                .forEach(one -> stored.put(one.settings(), one.byVariable().keySet()));
        MapDifference<String, ControllerSettings> modules = Maps.difference(old.controllers, revised.controllers);
        return ControllerSuccessions.between(old, revised).stream()
                        .allMatch(one -> areAlike(one.before(), one.after(), stored))
                && modules.entriesOnlyOnLeft().values().stream()
                        .allMatch(before -> modules.entriesOnlyOnRight().values().stream()
                                .anyMatch(after -> areAlike(before, after, stored)));
    }

    /** Of the renamed variables without places, inputs are paired by their order. Only their own names tell the others apart, as when their block is renamed. */
    private static boolean areAlike(
            ControllerSettings before,
            ControllerSettings after,
            IdentityHashMap<ControllerSettings, Set<String>> stored) {
        MapDifference<String, Values> variables = Maps.difference(before.variables(), after.variables());
        Map<String, Values> gone = variables.entriesOnlyOnLeft();
        Map<String, Values> added = variables.entriesOnlyOnRight();
        Map<String, Values> was = without(gone, stored.getOrDefault(before, Set.of()));
        Map<String, Values> is = without(added, stored.getOrDefault(after, Set.of()));
        boolean keepNames = Iterables.elementsEqual(
                Iterables.transform(was.keySet(), ControllerLimits::ownName),
                Iterables.transform(is.keySet(), ControllerLimits::ownName));
        return variables.entriesDiffering().isEmpty()
                && (Stream.concat(gone.values().stream(), added.values().stream())
                                .allMatch(values -> values.range() == null)
                        || (HashMultiset.create(gone.values()).equals(HashMultiset.create(added.values()))
                                && Iterables.elementsEqual(was.values(), is.values())
                                && namesakesAgree(was, keepNames ? ControllerLimits::ownName : _ -> "")));
    }

    private static boolean namesakesAgree(Map<String, Values> variables, UnaryOperator<String> nameOf) {
        SetMultimap<String, Values> byName = HashMultimap.create();
        Maps.filterValues(variables, values -> !values.isInput())
                .forEach((path, values) -> byName.put(nameOf.apply(path), values));
        return byName.size() == byName.keySet().size();
    }

    private static String ownName(String path) {
        return path.substring(path.lastIndexOf('.') + 1);
    }

    private static Map<String, Values> without(Map<String, Values> variables, Set<String> names) {
        return Maps.filterKeys(variables, name -> !names.contains(name));
    }

    private void compare(String prefix, String variable, Values before, @Nullable Values after, String where) {
        String name = prefix + variable;
        Cell.Range was = before.range();
        Cell.Range is = after == null || after.isInput() != before.isInput() ? null : after.range();
        if (before.isInput()) {
            if (was != null && is != null && !encloses(is, was)) {
                losses.add(new Loss("input " + name + " takes fewer values", name, where, null));
            }
        } else if (was != null && (is == null || !encloses(was, is))) {
            lose(
                    "the range of %s is %s".formatted(name, is == null ? "gone" : "wider"),
                    name,
                    prefix + RuntimeFault.Kind.OUT_OF_RANGE.invariant,
                    where);
        } else if (was == null
                && is != null
                && BigInteger.valueOf(is.greatest())
                                .subtract(BigInteger.valueOf(is.least()))
                                .compareTo(MOST_VALUES)
                        >= 0) {
            lose(
                    "%s may now take more than %s values".formatted(name, MOST_VALUES),
                    name,
                    prefix + RuntimeFault.Kind.TOO_MANY_VALUES.invariant,
                    where);
        }
    }

    /** An input that is gone may live on under any of the new names, so each must keep its values. */
    private void compareReplacedInputs(Succession one) {
        MapDifference<String, Cell.Range> inputs =
                Maps.difference(rangesOfInputs(one.before()), rangesOfInputs(one.after()));
        Collection<Cell.Range> added = inputs.entriesOnlyOnRight().values();
        inputs.entriesOnlyOnLeft().forEach((input, was) -> {
            if (added.stream().anyMatch(is -> !encloses(is, was))) {
                String name = one.prefix() + input;
                losses.add(new Loss(
                        "input " + name + " is gone, and a new input lacks some of its values",
                        name,
                        one.where(),
                        null));
            }
        });
    }

    private static Map<String, Cell.Range> rangesOfInputs(ControllerSettings settings) {
        return Maps.transformValues(
                Maps.filterValues(settings.variables(), values -> values.isInput() && values.range() != null),
                values -> requireNonNull(values.range()));
    }

    private void lose(String statement, String name, String invariant, String where) {
        losses.add(new Loss(statement, name, where, invariant));
        unasked.add(new Finding(Counterexample.Kind.INVARIANT, invariant, null, where));
    }

    private static boolean encloses(Cell.Range outer, Cell.Range inner) {
        return outer.least() <= inner.least() && inner.greatest() <= outer.greatest();
    }

    private void compare(Succession one) {
        for (BlockOptions.Kind kind : BlockOptions.Kind.values()) {
            List<String> was = one.before().options().values(kind);
            List<String> is = one.after().options().values(kind);
            boolean triesLess = switch (kind) {
                case APPLICATION, TRIGGER -> !is.isEmpty() && !is.equals(was);
                case ANYTIME -> !is.containsAll(was);
                // A range is compared by its variable, and which blocks do I/O is a matter of the plant.
                case RANGE, IO -> false;
            };
            if (triesLess) {
                losses.add(new Loss(
                        "the option '%s'%s is changed"
                                .formatted(kind.word(), one.path().isEmpty() ? "" : " of " + one.path()),
                        one.prefix() + kind.word(),
                        one.where(),
                        null));
            }
        }
    }

    List<Loss> losses() {
        return losses;
    }

    /** Returns the failures of the old model's default checks that the revision does not ask about. */
    Set<Finding> unasked() {
        return unasked;
    }
}

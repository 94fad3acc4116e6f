package org.reachline.check.comparison;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.model.Instance;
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

    /** Compares the instances that both models have. The default checks of any other are gone. */
    ControllerLimits(CheckedModel old, CheckedModel revised) {
        for (String where :
                old.controllers.isEmpty() ? Set.<String>of() : Sets.intersection(old.names(), revised.names())) {
            Map<String, Instance> successors = revised.assumed(where).instances;
            old.assumed(where).instances.forEach((path, instance) -> {
                Instance successor = successors.get(path);
                ControllerSettings before = old.controllers.get(instance.module());
                ControllerSettings after = successor == null ? null : revised.controllers.get(successor.module());
                if (before != null && after != null) {
                    before.variables()
                            .forEach((name, values) -> compare(
                                    path, name, values, after.variables().get(name), where));
                    compare(path, before.options(), after.options(), where);
                }
            });
        }
    }

    /** Whether two models give the same ranges to variables in the same positions, whatever their names. */
    static boolean areAlike(CheckedModel old, CheckedModel revised) {
        return rangesOf(old).equals(rangesOf(revised));
    }

    private static Multiset<List<Values>> rangesOf(CheckedModel side) {
        return side.controllers.values().stream()
                .map(settings -> settings.variables().values().stream()
                        .filter(values -> values.range() != null)
                        .toList())
                .collect(ImmutableMultiset.toImmutableMultiset());
    }

    private void compare(String controller, String variable, Values before, @Nullable Values after, String where) {
        String name = controller + "." + variable;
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
                    controller + "." + RuntimeFault.Kind.OUT_OF_RANGE.invariant,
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
                    controller + "." + RuntimeFault.Kind.TOO_MANY_VALUES.invariant,
                    where);
        }
    }

    private void lose(String statement, String name, String invariant, String where) {
        losses.add(new Loss(statement, name, where, invariant));
        unasked.add(new Finding(Counterexample.Kind.INVARIANT, invariant, null, where));
    }

    private static boolean encloses(Cell.Range outer, Cell.Range inner) {
        return outer.least() <= inner.least() && inner.greatest() <= outer.greatest();
    }

    private void compare(String controller, BlockOptions before, BlockOptions after, String where) {
        for (BlockOptions.Kind kind : BlockOptions.Kind.values()) {
            List<String> was = before.values(kind);
            List<String> is = after.values(kind);
            boolean triesLess = switch (kind) {
                case APPLICATION, TRIGGER -> !is.isEmpty() && !is.equals(was);
                case ANYTIME -> !is.containsAll(was);
                // A range is compared by its variable, and which blocks do I/O is a matter of the plant.
                case RANGE, IO -> false;
            };
            if (triesLess) {
                losses.add(new Loss(
                        "the option '%s' of %s is changed".formatted(kind.word(), controller),
                        controller + "." + kind.word(),
                        where,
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

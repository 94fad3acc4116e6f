package org.reachline.model;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.MapMaker;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.model.StateFormula.Fires;
import org.reachline.platform.memory.JobBudget;

/**
 * The {@code fair} and {@code rare} lines that bear on some claims. There may be very many of both, so claims share them: equal lines
 * are one object, and each selection from them is made once. Immutable.
 */
public final class Fairness {
    /** Stands in a {@link #select selection} for a configuration on which no line bears. */
    public static final int NOWHERE = -1;

    private static final Interner<Fairness> KNOWN = Interners.newWeakInterner();

    public static final Fairness NONE = of(List.of(), List.of());

    private final List<Fires> fair;
    private final List<Fires> rare;
    private final int hash;
    private final Map<List<Integer>, Fairness> selections =
            new MapMaker().weakValues().makeMap();

    private Fairness(List<Fires> fair, List<Fires> rare) {
        this.fair = fair;
        this.rare = rare;
        hash = List.of(fair, rare).hashCode();
    }

    /** Drops the lines that name no transition or repeat another, so that they do not change a claim's key. */
    public static Fairness of(List<Fires> fair, List<Fires> rare) {
        return KNOWN.intern(new Fairness(relevant(fair), relevant(rare)));
    }

    /**
     * A path does not count if one of these can fire in infinitely many of its states but fires only finitely often, or if it ends
     * where one can fire.
     */
    public List<Fires> fair() {
        return fair;
    }

    /** A path does not count if one of these fires on it infinitely often. */
    public List<Fires> rare() {
        return rare;
    }

    public boolean isEmpty() {
        return fair.isEmpty() && rare.isEmpty();
    }

    /** Returns the same lines for a model that has only these configurations, in this order. */
    public Fairness select(List<Integer> configurations) {
        return isEmpty()
                ? this
                : selections.computeIfAbsent(
                        List.copyOf(configurations),
                        _ -> of(select(fair, configurations), select(rare, configurations)));
    }

    private static List<Fires> select(List<Fires> lines, List<Integer> configurations) {
        JobBudget.spend(lines.size());
        return lines.stream()
                .map(steps -> new Fires(configurations.stream()
                        .map(index -> index == NOWHERE
                                ? List.<Integer>of()
                                : steps.transitions().get(index))
                        .toList()))
                .toList();
    }

    private static List<Fires> relevant(List<Fires> lines) {
        return lines.stream().filter(steps -> !steps.isEmpty()).distinct().toList();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof Fairness lines
                        && hash == lines.hash
                        && fair.equals(lines.fair)
                        && rare.equals(lines.rare));
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return "fair " + fair + ", rare " + rare;
    }
}

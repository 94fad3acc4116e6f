package org.reachline.model.language.iec.run;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.platform.memory.JobBudget;

/** Finds the cases by a search of each independent part's states, in which any running timer may expire and any event may come. */
final class UntimedSearch extends CaseSearch {
    /** Enough for a counter of one byte. */
    private static final int MOST_VALUES = 256;

    /** The numbers in all states together. */
    private static final int MOST_STORED = 8_000_000;

    private static final int MOST_STATES = 200_000;

    /** A state has, for each cell in the order of {@link #values}, the position of its value. */
    private final Set<int[]> seen = new ObjectOpenCustomHashSet<>(IntArrays.HASH_STRATEGY);

    private final Queue<int[]> open = new ArrayDeque<>();
    private final Object2IntOpenHashMap<Cell> positions = new Object2IntOpenHashMap<>();

    UntimedSearch(Controller controller, boolean hasPlant, Collection<Cell> observed) {
        super(controller, hasPlant, observed, MOST_VALUES);
    }

    @Override
    void search() {
        open.clear();
        positions.clear();
        values.keySet().forEach(cell -> positions.put(cell, positions.size()));
        for (List<CaseTree> part : parts.isEmpty() ? List.of(List.<CaseTree>of()) : parts) {
            seen.clear();
            expand(new int[positions.size()], start);
            while (!open.isEmpty()) {
                int[] state = open.remove();
                part.forEach(tree -> expand(state, tree));
            }
        }
    }

    private void expand(int[] state, CaseTree tree) {
        visit(tree, cell -> List.of(valueIn(state, cell)), found -> {
            if (found.fault() != null) {
                return;
            }
            int[] next = state.clone();
            found.writes()
                    .forEach((cell, value) -> next[positions.getInt(cell)] = indexOf(
                            cell, value instanceof StValue.Earlier(Cell source) ? valueIn(state, source) : value));
            budget.spend(1 + next.length / 8);
            if (seen.add(next)) {
                JobBudget.spend(1);
                if (seen.size() > MOST_STATES || (long) seen.size() * next.length > MOST_STORED) {
                    throw new CaseBudget.Exhausted();
                }
                open.add(next);
            }
        });
    }

    private StValue valueIn(int[] state, Cell cell) {
        return requireNonNull(values.get(cell)).get(state[positions.getInt(cell)]);
    }
}

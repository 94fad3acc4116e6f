package org.reachline.model.language.iec.run;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.StValue;

/** Finds the cases of all combinations of the cells' values, and adds the values that they write until there are no more. */
final class ValueClosure extends CaseSearch {
    /** The cases grow with the product of the values that a reaction looks at. */
    private static final int MOST_VALUES = 32;

    ValueClosure(Controller controller, boolean hasPlant, Collection<Cell> observed) {
        super(controller, hasPlant, observed, MOST_VALUES);
    }

    @Override
    void search() {
        visit(start, cell -> List.of(cell.initial), this::addCopies);
        for (int before = -1; before != count(); ) {
            before = count();
            parts.stream()
                    .flatMap(List::stream)
                    .forEach(tree -> visit(tree, cell -> requireNonNull(values.get(cell)), this::addCopies));
        }
    }

    private int count() {
        return values.values().stream().mapToInt(List::size).sum();
    }

    private void addCopies(Case found) {
        found.writes().forEach((cell, value) -> {
            if (value instanceof StValue.Earlier(Cell source)) {
                for (StValue copied : List.copyOf(requireNonNull(values.get(source)))) {
                    var _ = indexOf(cell, copied);
                }
            }
        });
    }
}

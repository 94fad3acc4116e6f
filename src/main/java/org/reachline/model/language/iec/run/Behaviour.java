package org.reachline.model.language.iec.run;

import static com.google.common.base.Preconditions.checkState;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.StValue;

/**
 * All that a controller can do, as cases over finitely many values. It has the case of every reaction that can occur, and may have
 * others. Which of them do occur, and when, is left to the check.
 *
 * @param values those of each cell that matters, with the initial one first. The cases name no other cell of the state.
 * @param parts the causes but the start, in groups whose cases share no cell of the state
 */
public record Behaviour(Map<Cell, List<StValue>> values, List<Case> cases, List<List<Cause>> parts) {
    public Behaviour {
        // The parts were searched one by one, which would miss cases if they met.
        Map<Cause, Integer> numbers = numbersOf(parts);
        Map<Cell, Integer> owners = new HashMap<>();
        for (Case found : cases) {
            Integer part = numbers.get(found.cause());
            if (part != null) {
                found.cells()
                        .forEach(cell -> checkState(
                                owners.computeIfAbsent(cell, _ -> part).equals(part), "two parts share %s", cell.name));
            }
        }
    }

    /** Returns the position of each cause's part. */
    public static Map<Cause, Integer> numbersOf(List<List<Cause>> parts) {
        Map<Cause, Integer> numbers = new HashMap<>();
        for (int part = 0; part < parts.size(); part++) {
            for (Cause cause : parts.get(part)) {
                numbers.put(cause, part);
            }
        }
        return numbers;
    }

    /**
     * Takes the cells that matter even if no reaction looks at them. Throws {@link ModelException} if the cases are too many.
     *
     * <p>A search of the states without time gives the fewest cases. If loosely coupled blocks make that too large, each cell's values
     * are closed on their own, which knows nothing of how cells go together and so follows a counter less far.
     */
    public static Behaviour of(Controller controller, boolean hasPlant, Collection<Cell> observed) {
        try {
            return new UntimedSearch(controller, hasPlant, observed).run();
        } catch (CaseBudget.Exhausted _) {
            CaseSearch closure = new ValueClosure(controller, hasPlant, observed);
            try {
                return closure.run();
            } catch (CaseBudget.Exhausted _) {
                List<String> racing =
                        closure.start.racing().stream().map(Event::path).toList();
                throw new ModelException(
                        controller.location(),
                        "too large: the reactions of %s have too many cases; %sgive its integers smaller ranges, or check a part of it"
                                .formatted(
                                        controller.name(),
                                        racing.isEmpty()
                                                ? ""
                                                : "the order of %s matters, so start those blocks from one E_RESTART, "
                                                        .formatted(String.join(", ", racing))));
            }
        }
    }
}

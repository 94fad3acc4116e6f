package org.reachline.property;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;

/** Tells which switches carry the wait of a local {@code leads to} over. Any other ends it. */
public final class WaitCarrying {
    private WaitCarrying() {}

    public static boolean carries(Model model, Switch change, Claim.LeadsTo claim) {
        return !change.kept().isEmpty()
                && claim.scope().covers(change.source())
                && claim.scope().covers(change.target())
                && keepsAllRead(model, change, claim.trigger(), claim.response());
    }

    /** Whether a switch keeps each place that some formulas read in its source. */
    public static boolean keepsAllRead(Model model, Switch change, StateFormula... formulas) {
        Set<Integer> lost = new HashSet<>();
        for (StateFormula formula : formulas) {
            addPlaces(formula, model, change.source(), lost::add);
        }
        change.kept().forEach(kept -> lost.remove(kept.source()));
        return lost.isEmpty();
    }

    /** Gives the places of a configuration that a formula names, and those that its transitions take from or put into. */
    public static void addPlaces(StateFormula formula, Model model, int configuration, Consumer<Integer> places) {
        formula.parts().forEach(part -> {
            if (part instanceof StateFormula.Marking marking) {
                marking.formulas().get(configuration).places().forEach(places);
            } else if (part instanceof Fires steps) {
                steps.transitions().get(configuration).stream()
                        .map(model.configurations().get(configuration).transitions()::get)
                        .forEach(transition -> transition.touchedPlaces().forEach(places::accept));
            }
        });
    }
}

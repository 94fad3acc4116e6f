package org.reachline.proof;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.reachline.decide.Board;
import org.reachline.model.Claim;
import org.reachline.model.Fairness;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.StateFormula.FiresUnless;
import org.reachline.model.StateFormula.Marking;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.line.LineSwitch;
import org.reachline.property.WaitCarrying;

/**
 * Open {@code leads to} properties that one search can watch together: a local property's claims in all its modes, even if its text differs
 * between some of them. A wait still carries over only to a mode with the same text.
 *
 * @param texts for each text, a claim without bounds that covers the modes which have it. No two cover the same mode.
 */
record WaitFamily(Model model, List<Claim.LeadsTo> texts, List<Integer> properties) {
    /** The states and the steps that are a trigger or a response. Only a response with {@code unless} has both. */
    record Side(Marking states, Fires steps) {}

    /** Leaves out the properties with a side that speaks of paths. */
    static List<WaitFamily> allOpen(Board board) {
        Map<List<?>, WaitFamily> families = new LinkedHashMap<>();
        ClaimForms.openFamilies(board, Claim.LeadsTo.class, WaitFamily::withoutBounds)
                .forEach((text, properties) -> {
                    if (isPlain(text.trigger()) && isPlain(text.response())) {
                        String name = board.questions()
                                .properties()
                                .get(properties.getFirst())
                                .name();
                        List<?> key = List.of(name, text.trigger() instanceof Fires);
                        WaitFamily known = families.get(key);
                        WaitFamily family = families.computeIfAbsent(
                                known == null || known.isApartFrom(text) ? key : List.of(text),
                                _ -> new WaitFamily(board.questions().model(), new ArrayList<>(), new ArrayList<>()));
                        family.texts.add(text);
                        family.properties.addAll(properties);
                    }
                });
        return List.copyOf(families.values());
    }

    private static Claim.LeadsTo withoutBounds(Claim.LeadsTo claim) {
        return new Claim.LeadsTo(
                claim.trigger(),
                claim.response(),
                Claim.LeadsTo.NO_LEAST,
                Claim.LeadsTo.NO_LIMIT,
                claim.scope().judgingAll());
    }

    private static boolean isPlain(StateFormula side) {
        return side instanceof Marking || side instanceof Fires || side instanceof FiresUnless;
    }

    private boolean isApartFrom(Claim.LeadsTo text) {
        return modes().noneMatch(
                        mode -> text.scope().covers(mode) && textIn(mode).isPresent());
    }

    private IntStream modes() {
        return IntStream.range(0, model.configurations().size());
    }

    private Optional<Claim.LeadsTo> textIn(int mode) {
        return texts.stream().filter(text -> text.scope().covers(mode)).findFirst();
    }

    boolean isLocal() {
        return texts.getFirst().scope().isLocal();
    }

    boolean beginsWithStep() {
        return texts.getFirst().trigger() instanceof Fires;
    }

    boolean carries(LineSwitch change) {
        return !isLocal() || texts.stream().anyMatch(text -> WaitCarrying.carries(model, change.declared(), text));
    }

    Side trigger() {
        return joined(Claim.LeadsTo::trigger);
    }

    Side response() {
        return joined(Claim.LeadsTo::response);
    }

    private Side joined(Function<Claim.LeadsTo, StateFormula> side) {
        List<Formula> states = new ArrayList<>();
        List<List<Integer>> steps = new ArrayList<>();
        modes().forEach(mode -> {
            StateFormula own = textIn(mode).map(side).orElse(StateFormula.truth());
            StateFormula state = own instanceof FiresUnless both ? both.excuse() : own;
            StateFormula step = own instanceof FiresUnless both ? both.steps() : own;
            states.add(state instanceof Marking marking ? marking.formulas().get(mode) : Logic.FALSE);
            steps.add(step instanceof Fires fires ? fires.transitions().get(mode) : List.of());
        });
        return new Side(new Marking(states), new Fires(steps));
    }

    /** Each text's lines speak only of its own modes. */
    Fairness fairness() {
        return Fairness.of(
                texts.stream().flatMap(text -> text.scope().fair().stream()).toList(),
                texts.stream().flatMap(text -> text.scope().rare().stream()).toList());
    }
}

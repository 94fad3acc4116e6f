package org.reachline.check.report;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.decide.EndSearch;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.State;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.property.TraceCheck;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.interpreter.TimeLockSearch;

/**
 * What a trace that has been played shows about a property that its last state does not decide.
 *
 * @param fault why it does not show what it claims, or null
 * @param confirmed false if it has a fault, or if the claim rests on more states than could be listed
 */
public record PropertyReplay(@Nullable String fault, boolean confirmed) {
    /** The work for listing states, where a property speaks of all paths from one. It takes some seconds. */
    private static final long LISTING_WORK = 400_000_000;

    private static final PropertyReplay CONFIRMED = new PropertyReplay(null, true);
    private static final PropertyReplay UNCONFIRMED = new PropertyReplay(null, false);

    static boolean appliesTo(Counterexample claim) {
        return claim.concernsClaim() || claim.endsInStandstill() || claim.endsInTimeLock() || claim.endsInLostEvent();
    }

    /** Takes any counterexample, and where its playback has ended. */
    public static PropertyReplay of(ParsedModel parsed, Counterexample claim, Playback.End end) {
        if (end.fault() != null) {
            return refuted(end.fault());
        }
        if (!appliesTo(claim)) {
            return CONFIRMED;
        }
        if (claim.concernsClaim()) {
            return ofOwn(parsed, claim, end.moves());
        }
        if (claim.endsInLostEvent()) {
            boolean loses = !end.moves().isEmpty()
                    && parsed.requiredEvents().stream()
                            .anyMatch(event -> event.isLostBy(
                                    end.state().configuration(), end.moves().getLast()));
            return loses ? CONFIRMED : refuted("the last entry loses no required event");
        }
        return NoVerdictException.unlessOverBudget(() -> claim.endsInTimeLock()
                        ? ofTimeLock(parsed.model(), end.state())
                        : ofStandstill(parsed, end.state()))
                .orElse(UNCONFIRMED);
    }

    private static PropertyReplay ofTimeLock(Model model, State end) {
        return new TimeLockSearch(model, new Interpreter(model)).isTimeLock(end)
                ? CONFIRMED
                : refuted("the last state is no time lock");
    }

    private static PropertyReplay ofStandstill(ParsedModel parsed, State end) {
        Model model = parsed.model();
        Interpreter interpreter = new Interpreter(model);
        if (!new StandstillSearch(model, interpreter).isStandstill(end)) {
            return refuted("the last state is no standstill");
        }
        Set<String> ends = parsed.findingRules().waivedIn().get(Allowance.DEADLOCK);
        IntPredicate isEnd =
                index -> ends.contains(model.configurations().get(index).name());
        return ends.isEmpty()
                        || new EndSearch(interpreter, isEnd, new SearchBudget(EndSearch.MOST_WORK)).mayMissAllEnds(end)
                ? CONFIRMED
                : refuted("every path from the last state leads to a planned end");
    }

    private static PropertyReplay ofOwn(ParsedModel parsed, Counterexample claim, List<Move> moves) {
        for (Property property : parsed.properties()) {
            if (claim.concerns(property)) {
                TraceCheck check = new TraceCheck(
                        new Interpreter(parsed.model()),
                        property.claim(),
                        new Verdict.Trace(
                                parsed.model().initial(),
                                moves,
                                Objects.requireNonNullElse(claim.loop(), Verdict.Trace.NO_LOOP),
                                Witness.Path.WHOLE));
                String fault = check.fault(LISTING_WORK);
                return new PropertyReplay(fault, fault == null && check.isConfirmed());
            }
        }
        return refuted("the model has no property named " + claim.property()
                + (claim.judgedIn() == null ? "" : " in " + claim.judgedIn()));
    }

    private static PropertyReplay refuted(String fault) {
        return new PropertyReplay(fault, false);
    }
}

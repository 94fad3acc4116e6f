package org.reachline.report;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.interpreter.Interpreter;
import org.reachline.language.ParsedModel;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.property.TraceCheck;
import org.reachline.task.Verdict;

/**
 * What a trace that has been played shows about one of the model's own properties.
 *
 * @param fault why it does not show what it claims, or null
 * @param confirmed false if the claim rests on more states than could be listed
 */
public record PropertyReplay(@Nullable String fault, boolean confirmed) {
    /** The work for listing states, where a property speaks of all paths from one. It takes some seconds. */
    private static final long LISTING_WORK = 400_000_000;

    public static PropertyReplay of(ParsedModel parsed, Counterexample claim, List<Move> moves) {
        for (Property property : parsed.properties()) {
            if (property.name().equals(claim.property())) {
                TraceCheck check = new TraceCheck(
                        new Interpreter(parsed.model()),
                        property.claim(),
                        moves,
                        Objects.requireNonNullElse(claim.loop(), Verdict.Trace.NO_LOOP));
                String fault = check.fault(LISTING_WORK);
                return new PropertyReplay(fault, fault == null && check.isConfirmed());
            }
        }
        return new PropertyReplay("the model has no property named " + claim.property(), false);
    }
}

package org.reachline.check.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.interpreter.Interpreter;
import org.reachline.language.ParsedModel;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.property.TraceCheck;
import org.reachline.task.Verdict;
import org.reachline.task.Witness;

/** Words the verdicts on a model's own properties, but only after the plain interpreter has replayed their traces. */
final class OwnProperties {
    private final Model model;
    private final Interpreter interpreter;
    private long charactersLeft = Counterexamples.MAX_CHARACTERS;

    private OwnProperties(Model model) {
        this.model = model;
        interpreter = new Interpreter(model);
    }

    /** Takes a verdict for each property, in the model's terms. Throws {@link IllegalStateException} if a trace is wrong. */
    static List<PropertyResult> of(ParsedModel parsed, List<Verdict> verdicts) {
        checkState(verdicts.size() == parsed.properties().size(), "a property has not been judged");
        return verdicts.isEmpty()
                ? List.of()
                : Streams.zip(
                                parsed.properties().stream(),
                                verdicts.stream(),
                                new OwnProperties(parsed.model())::result)
                        .toList();
    }

    private PropertyResult result(Property property, Verdict verdict) {
        Verdict.Trace trace = verdict.trace();
        return new PropertyResult(
                property.name(),
                verdict.holds(),
                verdict.value(),
                trace == null ? null : counterexample(property, trace),
                null,
                null,
                verdict.holds() ? null : property.location(),
                verdict.holds() ? null : failure(property.claim(), verdict),
                List.of());
    }

    private Counterexample counterexample(Property property, Verdict.Trace trace) {
        int end = model.initial();
        if (trace.path() == Witness.Path.WHOLE) {
            String fault = TraceCheck.fault(interpreter, property.claim(), trace.moves(), trace.loop(), 0);
            checkState(fault == null, "the trace of property %s does not replay: %s", property.name(), fault);
            Trace named = Trace.EMPTY.followedBy(model.initial(), trace.moves(), model);
            for (Move move : trace.moves()) {
                end = move instanceof Move.Reconfigure change
                        ? model.switches().get(change.switchIndex()).target()
                        : end;
            }
            if (named.characters() <= charactersLeft) {
                charactersLeft -= named.characters();
                return endingIn(
                        end,
                        property,
                        named.entries(),
                        trace.loop() == Verdict.Trace.NO_LOOP ? null : trace.loop(),
                        null);
            }
        }
        return endingIn(end, property, List.of(), null, Counterexamples.LEFT_OUT);
    }

    private Counterexample endingIn(
            int configuration,
            Property property,
            List<Counterexample.Entry> trace,
            @Nullable Integer loop,
            @Nullable String leftOut) {
        return new Counterexample(
                Counterexample.Kind.PROPERTY,
                null,
                property.name(),
                model.configurations().get(configuration).name(),
                trace,
                loop,
                leftOut);
    }

    private static String failure(Claim claim, Verdict verdict) {
        if (claim instanceof Claim.LeadsTo leads) {
            return verdict.value() == null
                    ? "the response need not come at all"
                    : "the response can take " + verdict.value() + ", and the limit is " + leads.limit();
        }
        return claim.liveTransitions().isPresent()
                ? "the line can reach a state from which it never fires again"
                : "the formula is false in the initial state";
    }
}

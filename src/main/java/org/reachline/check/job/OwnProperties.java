package org.reachline.check.job;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.concurrent.Interruption;
import org.reachline.interpreter.Interpreter;
import org.reachline.language.ParsedModel;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.State;
import org.reachline.property.TraceCheck;
import org.reachline.task.Verdict;
import org.reachline.task.Witness;
import org.reachline.warning.Jams;

/**
 * Words the verdicts on a model's own properties, but only after the plain interpreter has replayed their traces. An
 * interruption costs the remaining traces and likely causes, and no verdict.
 */
final class OwnProperties {
    private final Model model;
    private final Interpreter interpreter;
    private final Jams jams;
    private long charactersLeft = Counterexamples.MAX_CHARACTERS;

    private OwnProperties(Model model) {
        this.model = model;
        interpreter = new Interpreter(model);
        jams = new Jams(interpreter);
    }

    /** Takes a verdict for each property, in the model's terms. Throws {@link IllegalStateException} if a trace is wrong. */
    static List<PropertyResult> of(ParsedModel parsed, List<Verdict> verdicts) {
        checkState(verdicts.size() == parsed.properties().size(), "a property has not been judged");
        return verdicts.isEmpty()
                ? List.of()
                : Streams.zip(
                                parsed.properties().stream(),
                                verdicts.stream(),
                                new OwnProperties(parsed.model())::resultIfDecided)
                        .flatMap(Optional::stream)
                        .toList();
    }

    private Optional<PropertyResult> resultIfDecided(Property property, Verdict verdict) {
        return verdict.equals(Verdict.UNDECIDED) ? Optional.empty() : Optional.of(result(property, verdict));
    }

    private PropertyResult result(Property property, Verdict verdict) {
        Verdict.Trace trace = verdict.trace();
        State end = trace == null || trace.path() != Witness.Path.WHOLE
                ? null
                : Interruption.unlessInterrupted(() -> replay(property, trace)).orElse(null);
        String failure = verdict.holds()
                ? null
                : new FailureMessages(jams, requireNonNull(trace).moves(), end).of(property.claim(), verdict);
        return new PropertyResult(
                property.name(),
                verdict.holds(),
                verdict.value(),
                trace == null ? null : counterexample(property.name(), trace, end),
                null,
                null,
                verdict.holds() ? null : property.location(),
                failure,
                List.of());
    }

    private State replay(Property property, Verdict.Trace trace) {
        Interruption.poll();
        String fault = new TraceCheck(interpreter, property.claim(), trace.moves(), trace.loop()).fault(0);
        checkState(fault == null, "the trace of property %s does not replay: %s", property.name(), fault);
        State state = interpreter.initial();
        for (Move move : trace.moves()) {
            state = interpreter.followAtAnyMoment(state, move).orElseThrow();
        }
        return state;
    }

    private Counterexample counterexample(String property, Verdict.Trace trace, @Nullable State end) {
        Trace named = Trace.EMPTY.followedBy(model.initial(), trace.moves(), model);
        boolean given = end != null && named.characters() <= charactersLeft;
        charactersLeft -= given ? named.characters() : 0;
        return new Counterexample(
                Counterexample.Kind.PROPERTY,
                null,
                property,
                model.configurations()
                        .get(end == null ? model.initial() : end.configuration())
                        .name(),
                given ? named.entries() : List.of(),
                given && trace.loop() != Verdict.Trace.NO_LOOP ? trace.loop() : null,
                given ? null : Counterexamples.LEFT_OUT);
    }
}

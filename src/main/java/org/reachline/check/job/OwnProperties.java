package org.reachline.check.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.State;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.property.ReachableSets;
import org.reachline.property.TraceCheck;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.warning.Jams;

/**
 * Words the verdicts on a model's own properties, but only after the plain interpreter has replayed their traces. An
 * interruption costs the remaining traces and likely causes, and no verdict.
 */
final class OwnProperties {
    private final Model model;
    private final Interpreter interpreter;
    private final Jams jams;
    private final List<Property> properties;
    private final List<Verdict> verdicts;
    private final TraceRoom room;
    private final boolean measured;

    /** The traces that were found. */
    private final IdentityHashMap<Property, Trace> traces = new IdentityHashMap<>();

    private final IdentityHashMap<Property, Integer> knownEnds = new IdentityHashMap<>();

    /**
     * Takes a verdict for each property, in the model's terms, and asks for room for their traces.
     *
     * @param ends the configurations in which some of the traces end, by the index of their properties
     * @param measured whether a count has given the verdicts
     */
    OwnProperties(
            Model model,
            List<Property> properties,
            List<Verdict> verdicts,
            Map<Integer, Integer> ends,
            TraceRoom room,
            boolean measured) {
        this.measured = measured;
        checkState(verdicts.size() == properties.size(), "a property has not been judged");
        this.verdicts = verdicts;
        this.room = room;
        this.model = model;
        this.properties = properties;
        interpreter = new Interpreter(model);
        ends.forEach((index, end) -> knownEnds.put(properties.get(index), end));
        jams = new Jams(interpreter);
        Streams.forEachPair(properties.stream(), verdicts.stream(), (property, verdict) -> {
            if (verdict.trace() != null && verdict.trace().path() == Witness.Path.WHOLE) {
                Trace named =
                        Trace.EMPTY.followedBy(model.initial(), verdict.trace().moves(), model);
                traces.put(property, named);
                room.ask(named);
            }
        });
    }

    /**
     * Returns them by their indexes. Leaves out those that are undecided, and the local properties of configurations that are not entered.
     * Throws {@link IllegalStateException} if a trace is wrong.
     */
    NavigableMap<Integer, PropertyResult> results(Set<String> entered) {
        NavigableMap<Integer, PropertyResult> results = new TreeMap<>();
        for (int index = 0; index < properties.size(); index++) {
            Property property = properties.get(index);
            Verdict verdict = verdicts.get(index);
            if (!verdict.equals(Verdict.UNDECIDED) && isJudged(property, entered)) {
                boolean timed = property.claim() instanceof Claim.LeadsTo;
                results.put(
                        index, result(property, timed ? verdict.withTimesBelow(ReachableSets.LONGEST_STAY) : verdict));
            }
        }
        return results;
    }

    static boolean isJudged(Property property, Set<String> entered) {
        return property.configuration() == null || entered.contains(property.configuration());
    }

    private PropertyResult result(Property property, Verdict verdict) {
        Verdict.Trace trace = verdict.trace();
        State end = trace == null || trace.path() != Witness.Path.WHOLE
                ? null
                : Interruption.unlessInterrupted(() -> replay(property, trace)).orElse(null);
        Counterexample path = trace == null ? null : counterexample(property, trace, end);
        return new PropertyResult(
                        property.name(),
                        verdict.holds(),
                        verdict.exactValue(),
                        verdict.least(),
                        path,
                        path == null ? property.configuration() : path.site(),
                        null,
                        verdict.holds() ? null : property.location(),
                        verdict.holds()
                                ? null
                                : new FailureMessages(interpreter, jams, property, verdict, end, measured).message(),
                        List.of())
                .withUnit(property.claim() instanceof Claim.LeadsTo ? model.unit() : null);
    }

    private State replay(Property property, Verdict.Trace trace) {
        Interruption.poll();
        String fault = new TraceCheck(interpreter, property.claim(), trace).fault(0);
        checkState(fault == null, "the trace of property %s does not replay: %s", property.name(), fault);
        State state = interpreter.initial();
        for (Move move : trace.moves()) {
            state = interpreter.followAtAnyMoment(state, move).orElseThrow();
        }
        return state;
    }

    private Counterexample counterexample(Property property, Verdict.Trace trace, @Nullable State end) {
        Trace named = traces.getOrDefault(property, Trace.EMPTY);
        boolean given = end != null && room.holds(named);
        return new Counterexample(
                Counterexample.Kind.PROPERTY,
                null,
                property.name(),
                property.claim().scope().isLocal() ? property.configuration() : null,
                end == null
                        ? onlyPossibleEnd(property)
                        : model.configurations().get(end.configuration()).name(),
                given ? named.entries() : List.of(),
                given && trace.loop() != Verdict.Trace.NO_LOOP ? trace.loop() : null,
                given ? null : TraceRoom.LEFT_OUT,
                model.unit());
    }

    /** Returns where a trace that is not known must end, or null. That of a local property may leave its configuration. */
    private @Nullable String onlyPossibleEnd(Property property) {
        if (knownEnds.containsKey(property) || model.configurations().size() == 1) {
            return model.configurations()
                    .get(knownEnds.getOrDefault(property, 0))
                    .name();
        }
        return property.name().equals(Allowance.FAIR_PATH_EXISTS.word()) ? property.configuration() : null;
    }
}

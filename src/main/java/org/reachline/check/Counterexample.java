package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.ReactionNames;
import org.reachline.model.Transition;
import org.reachline.model.language.text.Allowance;

/**
 * A path from the model's initial state to a state with a fault, in the names of the user's model.
 *
 * @param invariant the violated invariant, for that kind only
 * @param property the property that fails, for that kind only
 * @param judgedIn the configuration of a local property, which need not be the one that the trace ends in
 * @param configuration where the trace ends; null only for a claim whose trace is left out and could end in several
 * @param loop the index of the entry from which the rest of the trace repeats for ever, if it does
 * @param traceLeftOut says why the trace is empty although the fault is reachable; null if the trace is whole
 * @param unit what a wait of 1 stands for, if the model says
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Counterexample(
        Kind kind,
        @Nullable String invariant,
        @Nullable String property,
        @JsonProperty("judged_in") @Nullable String judgedIn,
        @Nullable String configuration,
        List<Entry> trace,
        @Nullable Integer loop,
        @JsonProperty("trace_left_out") @Nullable String traceLeftOut,
        @Nullable ClockUnit unit) {
    public Counterexample(
            Kind kind,
            @Nullable String invariant,
            @Nullable String property,
            String configuration,
            List<Entry> trace,
            @Nullable String traceLeftOut) {
        this(kind, invariant, property, null, configuration, trace, null, traceLeftOut, null);
    }

    public Counterexample withUnit(@Nullable ClockUnit other) {
        return new Counterexample(kind, invariant, property, judgedIn, configuration, trace, loop, traceLeftOut, other);
    }

    /** What is wrong with the last state. */
    public enum Kind {
        @JsonProperty("deadlock")
        DEADLOCK,
        @JsonProperty("invariant")
        INVARIANT,
        @JsonProperty("property")
        PROPERTY
    }

    /** A wait, then either the transitions of a step or a switch. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Entry(
            @JsonProperty("wait") long delay,
            @Nullable List<String> fire,
            @JsonProperty("switch") @Nullable String switchName) {
        /** Names a move from a state of a configuration. */
        public static Entry of(Model model, int configuration, Move move) {
            return switch (move) {
                case Move.Fire(long delay, List<Integer> step) -> {
                    List<Transition> transitions =
                            model.configurations().get(configuration).transitions();
                    List<String> names = step.stream()
                            .map(index -> transitions.get(index).name())
                            .toList();
                    yield new Entry(delay, ReactionNames.listed(names), null);
                }
                case Move.Reconfigure(long delay, int index) ->
                    new Entry(delay, null, model.switches().get(index).name());
            };
        }

        /** Returns the transitions that it fires, or the one switch. */
        public List<String> names() {
            return fire != null ? fire : Stream.ofNullable(switchName).toList();
        }
    }

    /** Whether the last state is one from which the line never moves by itself again, though it is no deadlock. */
    public boolean endsInStandstill() {
        return kind == Kind.PROPERTY && Allowance.NO_STANDSTILL.word().equals(property);
    }

    /** Whether steps alone never let time pass again after the last state. */
    public boolean endsInTimeLock() {
        return kind == Kind.PROPERTY && Allowance.NO_TIME_LOCK.word().equals(property);
    }

    /** Whether the last step loses a required event. */
    public boolean endsInLostEvent() {
        return kind == Kind.PROPERTY && Allowance.NO_EVENT_LOST.word().equals(property);
    }

    /** Whether it is about one of the model's own properties. */
    public boolean concernsOwnProperty() {
        return kind == Kind.PROPERTY
                && property != null
                && Allowance.named(property).isEmpty();
    }

    /** Whether it is about one of the {@link org.reachline.model.language.ParsedModel#properties properties that tasks judge}. */
    public boolean concernsClaim() {
        return concernsOwnProperty()
                || (kind == Kind.PROPERTY && Allowance.FAIR_PATH_EXISTS.word().equals(property));
    }

    /** Whether it shows this property to fail. */
    public boolean concerns(Property stated) {
        return stated.name().equals(property) && Objects.equals(stated.configuration(), judgedIn);
    }

    /** Returns the configuration that the finding belongs to, or null if that is the whole graph or not known. */
    public @Nullable String site() {
        return concernsOwnProperty() ? judgedIn : configuration;
    }

    /** Orders the shortest first, and those whose traces are left out last. */
    public static Comparator<Counterexample> shortestFirst() {
        return Comparator.comparingInt(found -> found.traceLeftOut == null ? found.trace.size() : Integer.MAX_VALUE);
    }
}

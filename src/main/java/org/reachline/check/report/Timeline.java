package org.reachline.check.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Strings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.reachline.check.Counterexample;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.ReactionNames;
import org.reachline.model.State;

/**
 * A counterexample sorted by module, for the web page to step through. Its size is the steps times the places that each
 * changes, which has no limit, so it is written a step at a time.
 */
public final class Timeline {
    private Timeline() {}

    /** One step, with what it did to each module that it touched. */
    public record Moment(
            long time, String configuration, String action, boolean switched, Map<String, Activity> modules) {}

    /** The transitions that a module fired, and the new tokens of its places that changed, by their local names. */
    public record Activity(List<String> fired, Map<String, Integer> tokens) {}

    /**
     * Writes an object: the {@code title}; the {@code unit} of its times, if they have one; the {@code moments}, from the initial state on; the {@code ending}, which says
     * what is wrong with the last state; and the modules that the finding concerns as {@code suspects}, the likeliest first.
     */
    public static void write(Model model, Counterexample counterexample, JsonGenerator json) throws IOException {
        Owners owners = new Owners(model);
        begin(counterexample, json);
        Playback.End end = new Playback(model).play(counterexample, step -> {
            try {
                json.writeObject(moment(model, owners, step));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        end(
                Endings.explain(model, counterexample, end.state()),
                counterexample.traceLeftOut() == null ? suspects(model, counterexample, end.state()) : List.of(),
                json);
    }

    /**
     * Writes the same for a model that cannot be had. The moments then have no modules, and a configuration only if there is
     * no switch. The ending gives the cause.
     */
    public static void writeStored(Counterexample counterexample, UntoldStepsException untold, JsonGenerator json)
            throws IOException {
        String configuration = counterexample.trace().stream().anyMatch(entry -> entry.fire() == null)
                ? ""
                : Strings.nullToEmpty(counterexample.configuration());
        begin(counterexample, json);
        json.writeObject(new Moment(0, configuration, Step.action(null), false, Map.of()));
        long time = 0;
        for (Counterexample.Entry entry : counterexample.trace()) {
            time += entry.delay();
            json.writeObject(new Moment(time, configuration, Step.action(entry), entry.fire() == null, Map.of()));
        }
        end(List.of(untold.note()), List.of(), json);
    }

    private static void begin(Counterexample counterexample, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeStringField("title", CounterexampleText.heading(counterexample));
        if (counterexample.unit() != null) {
            json.writeObjectField("unit", counterexample.unit());
        }
        json.writeArrayFieldStart("moments");
    }

    private static void end(List<String> ending, List<Suspect> suspects, JsonGenerator json) throws IOException {
        json.writeEndArray();
        json.writeObjectField("ending", ending);
        json.writeObjectField("suspects", suspects);
        json.writeEndObject();
    }

    private static List<Suspect> suspects(Model model, Counterexample counterexample, State end) {
        if (counterexample.kind() == Counterexample.Kind.DEADLOCK || counterexample.endsInStandstill()) {
            return Endings.suspectsAtDeadlock(model, end);
        }
        Configuration last = model.configurations().get(end.configuration());
        Owners owners = new Owners(model);
        return last.invariants().stream()
                .filter(invariant -> invariant.name().equals(counterexample.invariant()))
                .flatMap(invariant -> invariant.formula().places())
                .map(place -> new Suspect(
                        owners.split(last.places().get(place).name()).module(), List.of(), false))
                .distinct()
                .toList();
    }

    private static Moment moment(Model model, Owners owners, Step step) {
        Map<String, Activity> modules = new LinkedHashMap<>();
        Function<Owners.Name, Activity> activity = name ->
                modules.computeIfAbsent(name.module(), _ -> new Activity(new ArrayList<>(), new LinkedHashMap<>()));
        for (Step.Change change : step.changes(model)) {
            Owners.Name name = owners.split(change.place());
            activity.apply(name).tokens().put(name.local(), change.after());
        }
        if (step.entry() != null && step.entry().fire() != null) {
            step.entry().fire().stream()
                    .map(owners::split)
                    .forEach(name -> activity.apply(name).fired().add(name.local()));
        }
        return new Moment(
                step.time(),
                model.configurations().get(step.after().configuration()).name(),
                step.action(),
                step.entry() != null && step.entry().fire() == null,
                modules);
    }

    /** Splits full names. A PNML net is one module without a path, and its names may hold dots. */
    private record Owners(Model model) {
        record Name(String module, String local) {}

        Name split(String name) {
            Instance first = model.configurations().stream()
                    .flatMap(configuration -> configuration.instances().stream())
                    .findFirst()
                    .orElseThrow();
            Optional<ReactionNames.Told> told = ReactionNames.toldInList(name);
            if (told.isPresent() && !first.path().isEmpty()) {
                return new Name(told.get().instance(), told.get().story());
            }
            int dot = name.lastIndexOf('.');
            return first.path().isEmpty() || dot < 0
                    ? new Name(first.module(), name)
                    : new Name(name.substring(0, dot), name.substring(dot + 1));
        }
    }
}

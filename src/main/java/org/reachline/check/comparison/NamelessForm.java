package org.reachline.check.comparison;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.task.Task;

/**
 * Some whole {@code keep} groups of a model, without names and in canonical order. Equal forms are the same nets,
 * switches, entries and rules, since these are the bytes that engines run. In place of invariants a form has labels,
 * which tie a text to a configuration and to a formula, so that equal forms agree in those too. Use once.
 */
final class NamelessForm {
    private final Model model;
    private final List<Integer> configurations;
    private final ListMultimap<Integer, Invariant> labels = ArrayListMultimap.create();
    private final List<Claim> claims = new ArrayList<>();

    NamelessForm(Model model, List<Integer> configurations) {
        this.model = model;
        this.configurations = configurations;
    }

    void label(int configuration, String text) {
        label(configuration, text, Formula.always());
    }

    void label(int configuration, String text, Formula formula) {
        long digest = Hashing.sha256().hashUnencodedChars(text).asLong();
        Formula mark = new Formula.Comparison(
                new Formula.Sum(List.of(), digest), Formula.Relation.LESS, new Formula.Sum(List.of(), 0));
        labels.put(configuration, new Invariant(text, new Formula.And(List.of(mark, formula)), Location.NONE));
    }

    void add(Property property) {
        claims.add(property.claim().select(configurations));
    }

    /** A label cannot point at transitions, so a form with a required event is like another only under the same names. */
    void add(RequiredEvent event) {
        List<Transition> transitions =
                model.configurations().get(event.configuration()).transitions();
        Function<List<Integer>, List<String>> names = indexes -> indexes.stream()
                .map(index -> transitions.get(index).name())
                .sorted()
                .toList();
        label(event.configuration(), names.apply(event.drivers()) + " require " + names.apply(event.reactions()));
    }

    /** Large, very regular nets may be taken for different although they are alike, but never the other way. */
    boolean isLike(NamelessForm other) {
        return outline() == other.outline() && Arrays.equals(bytes(), other.bytes());
    }

    /** Tells most edits at a glance, which saves ordering the nets. It is equal for equal forms. */
    private long outline() {
        long sum = 0;
        for (int index : configurations) {
            Configuration net = model.configurations().get(index);
            sum += net.places().stream().mapToLong(place -> place.tokens() + 1).sum();
            for (Transition transition : net.transitions()) {
                sum += 1
                        + 3L * transition.puts().size()
                        + 5L * transition.guard().size();
                for (Transition.Take take : transition.takes()) {
                    sum += 7L * take.weight() + 101 * take.earliest() + 10_007 * take.latest();
                }
                for (List<Integer> drivers : transition.triggers()) {
                    sum += 1_000_003L * drivers.size();
                }
            }
        }
        return sum;
    }

    private byte[] bytes() {
        Map<Integer, Integer> positions = new HashMap<>();
        configurations.forEach(configuration -> positions.put(configuration, positions.size()));
        Set<Integer> entries = new HashSet<>(Set.of(model.initial()));
        List<Switch> switches = new ArrayList<>();
        for (Switch change : model.switches()) {
            Integer source = positions.get(change.source());
            Integer target = positions.get(change.target());
            if (source == null) {
                entries.add(change.target());
            } else {
                switches.add(target == null ? change.leadingOutside(source, false) : change.between(source, target));
            }
        }
        // A task needs an entry, which these groups may lack. So all are entries, and labels tell the true ones.
        entries.forEach(entry -> label(entry, "entry"));
        List<Configuration> nets = configurations.stream()
                .map(index -> model.configurations().get(index).withInvariants(labels.get(index)))
                .toList();
        return CanonicalTask.of(new Task(
                        new Model(nets, switches, model.rules(), 0), List.copyOf(positions.values()), false, claims))
                .bytes();
    }
}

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
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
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
    private final ListMultimap<Integer, TransitionLabel> transitionLabels = ArrayListMultimap.create();
    private final List<Claim> claims = new ArrayList<>();

    private record TransitionLabel(String word, List<List<Integer>> sets) {}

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

    void labelPlaces(int configuration, String text, List<Integer> places) {
        label(
                configuration,
                text,
                new Formula.Comparison(
                        new Formula.Sum(places, 0), Formula.Relation.AT_LEAST, new Formula.Sum(List.of(), 0)));
    }

    void add(RequiredEvent event) {
        labelTransitions(event.configuration(), "required", List.of(event.drivers(), event.reactions()));
    }

    /** Ties one of a few fixed words to some sets of transitions, in their order. */
    void labelTransitions(int configuration, String word, List<List<Integer>> sets) {
        transitionLabels.put(configuration, new TransitionLabel(word, sets));
    }

    /** A local {@code live} loses what it says of urgent switches, since the form has those of its own groups anyway. */
    void add(Property property) {
        Claim claim = property.claim();
        claims.add(LiveSteps.in(claim)
                .filter(_ -> claim.scope().isLocal())
                .<Claim>map(steps -> new Claim.Holds(steps, claim.scope()))
                .orElse(claim));
        // A claim does not tell a state that answers a wait from one that excuses it.
        if (property.excused() instanceof Property.Excused(StateFormula response, StateFormula.Marking excuse)
                && claim instanceof Claim.LeadsTo wait) {
            claims.add(new Claim.Holds(
                    new StateFormula.ExistsUntil(wait.trigger(), new StateFormula.ExistsUntil(excuse, response)),
                    claim.scope()));
        }
    }

    /** Is quick, and ignores the labels. */
    boolean mayBeLike(NamelessForm other) {
        return outline() == other.outline();
    }

    /** Large, very regular nets may be taken for different although they are alike, but never the other way. */
    boolean isLike(NamelessForm other) {
        return mayBeLike(other) && Arrays.equals(bytes(), other.bytes());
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
        List<Configuration> nets = configurations.stream().map(this::labelled).toList();
        return CanonicalTask.of(new Task(
                        new Model(nets, switches, model.rules(), 0),
                        List.copyOf(positions.values()),
                        false,
                        Claim.selectAll(claims, configurations)))
                .bytes();
    }

    /**
     * A formula cannot name a transition. So such a label is an instance with a transition that each set drives, and with
     * a place whose tokens stand for the word. They are negative, as in no model.
     */
    private Configuration labelled(int configuration) {
        Configuration net = model.configurations().get(configuration);
        List<Place> places = new ArrayList<>(net.places());
        List<Transition> transitions = new ArrayList<>(net.transitions());
        List<Instance> instances = new ArrayList<>(net.instances());
        for (TransitionLabel label : transitionLabels.get(configuration)) {
            List<Integer> own = new ArrayList<>();
            for (List<Integer> set : label.sets()) {
                own.add(transitions.size());
                List<Transition.Put> rank = List.of(new Transition.Put(places.size(), own.size()));
                transitions.add(
                        new Transition("", List.of(), rank, List.of(), List.of(set), false, false, Location.NONE));
            }
            instances.add(new Instance("", "", List.of(places.size()), own, List.of(), Location.NONE));
            places.add(new Place("", label.word().hashCode() | Integer.MIN_VALUE));
        }
        return new Configuration(net.name(), places, transitions, labels.get(configuration), instances, net.location());
    }
}

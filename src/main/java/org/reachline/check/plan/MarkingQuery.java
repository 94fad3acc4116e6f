package org.reachline.check.plan;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.reachline.canonical.CanonicalTask;
import org.reachline.canonical.Numbering;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.ordering.Orders;
import org.reachline.shard.MarkingList;
import org.reachline.shard.Sighting;
import org.reachline.task.Goal;
import org.reachline.task.Share;
import org.reachline.task.Task;

/**
 * Works out one model's counts, and the goals that it meets, from the markings of another with the same {@link
 * Dynamics}. That is exact, since invariants and the guards of switches depend on the marking alone, and a switch that
 * leaves the task is one edge from each state in which it is open. One thread uses it.
 */
final class MarkingQuery {
    private final Model model;
    private final Model keptModel;
    private final boolean seeksStandstill;
    private final Map<Goal, Sighting> sightings = new LinkedHashMap<>();

    /** By the kept task's index. */
    private final List<ConfigurationQuery> configurations;

    private final Share[] shares;
    private boolean exitsDiffer;
    private boolean anyAtRest;

    MarkingQuery(Task task, Numbering own, KeptMarkings kept) {
        model = task.model();
        seeksStandstill = task.seeksStandstill();
        keptModel = CanonicalTask.decode(kept.task()).model();
        Numbering theirs = kept.numbering();
        configurations = Arrays.stream(Orders.positions(theirs.configurations()))
                .mapToObj(canonical -> new ConfigurationQuery(
                        own.configurations()[canonical],
                        theirs.configurations()[canonical],
                        translation(own.places()[canonical], theirs.places()[canonical]),
                        translation(theirs.transitions()[canonical], own.transitions()[canonical])))
                .toList();
        kept.lists()
                .forEach(list -> list.forEach(
                        entry -> configurations.get(entry.configuration()).add(entry)));
        shares = new Share[configurations.size()];
        for (int index = 0; index < shares.length; index++) {
            ConfigurationQuery query = configurations.get(index);
            shares[query.configuration] = query.share(kept.shares().get(index));
        }
    }

    /**
     * Whether the result may be used. Standstills depend on paths, so the kept ones hold only where the same markings
     * have a way out, and a way out to movement. But there are none at all without a state that is urgent or at rest.
     */
    boolean isExact() {
        return !seeksStandstill
                || !exitsDiffer
                || !(anyAtRest || model.switches().stream().anyMatch(Switch::urgent));
    }

    List<Share> shares() {
        return List.of(shares);
    }

    /** Returns a marking for each goal that is met. */
    List<Sighting> sightings() {
        return List.copyOf(sightings.values());
    }

    /** Returns, for each index in one numbering of the same parts, the index in another. */
    private static int[] translation(int[] from, int[] to) {
        int[] translated = new int[from.length];
        for (int canonical = 0; canonical < from.length; canonical++) {
            translated[from[canonical]] = to[canonical];
        }
        return translated;
    }

    /** The part of the query that concerns one configuration. */
    private final class ConfigurationQuery {
        private final int configuration;
        private final int[] keptPlaces;
        private final int[] ownTransitions;
        private final List<Invariant> invariants;
        private final Exits exits;
        private final Exits keptExits;

        /** Only the places that formulas read are kept up to date. */
        private final int[] tokens;

        private final int[] placesRead;
        private long states;
        private long edgesGained;
        private boolean switchOnly;

        ConfigurationQuery(int configuration, int keptConfiguration, int[] keptPlaces, int[] ownTransitions) {
            this.configuration = configuration;
            this.keptPlaces = keptPlaces;
            this.ownTransitions = ownTransitions;
            invariants = model.configurations().get(configuration).invariants();
            exits = Exits.from(model, configuration);
            keptExits = Exits.from(keptModel, keptConfiguration);
            tokens = new int[keptPlaces.length];
            placesRead = Stream.concat(
                            invariants.stream()
                                    .flatMap(invariant -> invariant.formula().places()),
                            exits.placesRead())
                    .mapToInt(place -> place)
                    .distinct()
                    .toArray();
        }

        void add(MarkingList.Entry entry) {
            for (int place : placesRead) {
                tokens[place] = entry.tokens()[keptPlaces[place]];
            }
            for (int index = 0; index < invariants.size(); index++) {
                if (!invariants.get(index).formula().holds(tokens)) {
                    sight(Goal.Kind.INVARIANT, index, entry);
                }
            }
            List<Integer> open = exits.open(tokens);
            List<Integer> keptOpen = keptExits.open(entry.tokens());
            open.forEach(index -> sight(Goal.Kind.EXIT, index, entry));
            states += entry.states();
            edgesGained = Math.addExact(edgesGained, Math.multiplyExact(entry.states(), open.size() - keptOpen.size()));
            exitsDiffer |= open.isEmpty() != keptOpen.isEmpty()
                    || exits.anyLeadsToMovement(open) != keptExits.anyLeadsToMovement(keptOpen);
            anyAtRest |= entry.anyAtRest();
            if (entry.standstill()) {
                sight(Goal.Kind.STANDSTILL, 0, entry);
            }
            if (entry.anyStuck() && (!open.isEmpty() || entry.switchesInside())) {
                switchOnly = true;
            } else if (entry.anyStuck()) {
                sight(Goal.Kind.DEADLOCK, 0, entry);
            }
        }

        Share share(Share kept) {
            checkState(kept.states().equals(BigInteger.valueOf(states)), "the kept markings do not add up");
            return new Share(
                    kept.states(),
                    requireNonNull(kept.edges()).add(BigInteger.valueOf(edgesGained)),
                    kept.neverFired().stream()
                            .map(transition -> ownTransitions[transition])
                            .sorted()
                            .toList(),
                    switchOnly);
        }

        private void sight(Goal.Kind kind, int index, MarkingList.Entry entry) {
            sightings.computeIfAbsent(
                    new Goal(kind, configuration, index),
                    goal -> new Sighting(
                            goal,
                            Arrays.stream(keptPlaces)
                                    .map(place -> entry.tokens()[place])
                                    .toArray()));
        }
    }
}

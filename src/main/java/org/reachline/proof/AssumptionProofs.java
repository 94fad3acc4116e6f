package org.reachline.proof;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.cover.WrongArrival;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.Cover.Port;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.Reads;

/**
 * Proves when the composite stations of one cluster get their events, and makes that a lemma. One thread uses it at a time.
 *
 * <p>Each station's proof takes all guesses for granted, its own too. That circle is sound: up to the first event that breaks any guess,
 * every interface follows the real run, so the proof for that event's station would have met it. Nothing is a lemma until all guesses pass
 * in the same round. One that does not is widened by what broke it, and at last dropped.
 */
final class AssumptionProofs {
    private static final int MOST_WIDENINGS = 4;

    private final ModeCluster cluster;
    private final Map<Port, Set<BitSet>> guess;
    private boolean provedAsGuessed;

    AssumptionProofs(ModeCluster cluster, Map<Port, Set<BitSet>> guess) {
        this.cluster = cluster;
        this.guess = guess;
    }

    /** Larger slices seldom help a guess that had to be widened, so they wait for the last pass. */
    void prove(Effort effort) {
        if (!provedAsGuessed && (!effort.hasLemmas() || effort == Effort.ALL)) {
            proveWith(effort.hasLemmas() ? Effort.LEMMAS : effort);
        }
    }

    private void proveWith(Effort effort) {
        Map<Port, Set<BitSet>> assumed = new HashMap<>();
        guess.forEach((port, values) -> assumed.put(port, new HashSet<>(values)));
        assumed.keySet().removeIf(port -> !cluster.graph.stations.get(port.station()));

        for (int round = 0; ; round++) {
            Lemmas granted = lemmasWith(assumed);
            boolean allPass = true;
            for (int station : assumed.keySet().stream()
                    .mapToInt(Port::station)
                    .distinct()
                    .sorted()
                    .toArray()) {
                allPass &= passes(station, granted, effort, assumed, round < MOST_WIDENINGS);
                // Only the line can show more than the first pass has. Without it, the lemmas stay as they are.
                if (effort == Effort.LINE && !mayLineFit()) {
                    return;
                }
            }
            if (allPass) {
                cluster.lemmas = granted;
                provedAsGuessed = round == 0;

                return;
            }
        }
    }

    private boolean mayLineFit() {
        return cluster.rungs.commonLines(Effort.LINE).stream()
                .anyMatch(line -> cluster.mayFit(SafetyQuery.class, line));
    }

    private Lemmas lemmasWith(Map<Port, Set<BitSet>> assumed) {
        Map<Lemmas.Input, List<BitSet>> arrivals = new HashMap<>();
        assumed.forEach((port, values) -> {
            List<BitSet> sorted = values.stream()
                    .sorted(Comparator.comparing(BitSet::toString))
                    .toList();
            cluster.modes.forEach(mode -> arrivals.put(new Lemmas.Input(mode, port.station(), port.input()), sorted));
        });
        return cluster.lemmas.withArrivals(arrivals);
    }

    /** If a station's guess does not pass, it widens that or drops it. */
    private boolean passes(
            int station, Lemmas granted, Effort effort, Map<Port, Set<BitSet>> assumed, boolean mayWiden) {

        List<Rung> rungs = new ArrayList<>(cluster.rungs.slices(new BitSet(), StationGraph.only(station), effort));
        rungs.addAll(cluster.rungs.lines(new BitSet(), effort));
        Optional<Rung> widest = Optional.empty();
        for (Rung rung : rungs) {
            Optional<Map<Port, Set<BitSet>>> breaches = breachesOn(rung, station, granted, false);
            if (breaches.filter(Map::isEmpty).isPresent()) {
                return true;
            }
            if (breaches.isPresent()
                    && (widest.isEmpty() || !rung.stations().equals(widest.get().stations()))) {
                widest = Optional.of(rung);
            }
        }
        widest.filter(_ -> mayWiden)
                .flatMap(rung -> breachesOn(rung, station, granted, true))
                .ifPresentOrElse(
                        breaches ->
                                breaches.forEach((port, values) -> assumed.computeIfAbsent(port, _ -> new HashSet<>())
                                        .addAll(values)),
                        () -> assumed.keySet().removeIf(port -> port.station() == station));
        return false;
    }

    /** Returns values under which a station's events may come against its guess, or nothing if the search is too large. */
    private Optional<Map<Port, Set<BitSet>>> breachesOn(Rung rung, int station, Lemmas granted, boolean all) {
        if (!cluster.mayFit(SafetyQuery.class, rung)) {
            return Optional.empty();
        }
        // Its events can be held to the guess only if its interface shows all that the guess speaks of.
        Reads observed = new Reads(cluster.boundaries.get(station).observedConditions(), List.of());
        Cover cover = cluster.newCover(rung, observed, granted).build();
        BitSet ports = new BitSet();
        IntStream.range(0, cover.ports().size())
                .filter(port -> cover.ports().get(port).station() == station)
                .forEach(ports::set);
        return cluster.ask(cover, new SafetyQuery(List.of(), ports, all, rung.mostZones()), rung)
                .map(doubts -> {
                    Map<Port, Set<BitSet>> byPort = new HashMap<>();
                    for (WrongArrival breach : doubts.breaches()) {
                        byPort.computeIfAbsent(cover.ports().get(breach.port()), _ -> new HashSet<>())
                                .add(breach.values());
                    }
                    return byPort;
                });
    }
}

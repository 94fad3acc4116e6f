package org.reachline.proof.cover;

import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.proof.cover.Automaton.Arc;
import org.reachline.proof.cover.Automaton.Label;
import org.reachline.proof.cover.CoverTransition.Start;

/**
 * Asks for the {@link Automaton} of the one station that a cover has exactly, over all the cover's facts and signals.
 *
 * <p>A switch that does not keep the station leads to the target's declared phase. Any other keeps the phase. It restarts the automaton's
 * clock only in the phases in which some such switch may restart a running clock of the station, and there only if that
 * serves: to keep the phase's cap, or because a fact shows that clock's place.
 *
 * @param mostPhases the search gives up if there are more
 * @param events the signals of which a phase remembers the last ones, so that it knows whether the station has taken a part or given it away
 * @param quietInputs the signals of the inputs that are visible only if they change a fact, or come with another signal
 */
public record InterfaceQuery(int mostPhases, BitSet events, BitSet quietInputs) implements CoverQuery<Automaton> {
    @Override
    public Class<Automaton> answerType() {
        return Automaton.class;
    }

    @Override
    public Automaton answer(CoverSearch search) {
        CoverGraph graph = search.newGraph(0);
        Recorder recorder = new Recorder(graph, this);
        record(search, graph, recorder);
        if (recorder.letUnboundedPhasesRunOn()) {
            record(search, graph, recorder);
        }
        return PhaseMerger.merge(recorder.automaton());
    }

    private static void record(CoverSearch search, CoverGraph graph, Recorder recorder) {
        for (int before = -1; before != recorder.restarting.size(); ) {
            before = recorder.restarting.size();
            recorder.forgetTimes();
            search.forgetZones();
            search.run(graph, recorder);
        }
    }

    /** The tag is the number of a {@link History}. */
    private static final class Recorder implements RunObserver {
        private static final int NO_LABEL = 0;
        private static final Comparator<BitSet> BITS = Comparator.comparing(BitSet::toString);
        private static final Comparator<Label> LABELS =
                Comparator.comparing(Label::start).thenComparing(Label::signals, BITS);
        private static final Comparator<Phase> PHASES = Comparator.comparing(Phase::facts, BITS)
                .thenComparing(Phase::last, LABELS)
                .thenComparing(phase -> phase.history.events, BITS);

        private final CoverGraph graph;
        private final InterfaceQuery query;
        private final List<History> histories =
                new ArrayList<>(List.of(new History(new Label(Start.SEVERAL, new BitSet()), new BitSet())));
        private final Map<History, Integer> tags = new HashMap<>();
        private final Long2IntMap tagsAfterMoves = new Long2IntOpenHashMap();

        /** Each set of facts that some marking has, its index in this list, and that index by marking. */
        private final List<BitSet> factSets = new ArrayList<>();

        private final Map<BitSet, Integer> factIndexes = new HashMap<>();
        private final IntArrayList factsByMarking = new IntArrayList();

        /** By the index of its facts and its tag. */
        private final Long2ObjectMap<Phase> knownPhases = new Long2ObjectOpenHashMap<>();

        /** By mode, the greatest time in each phase, and the least and greatest of each kind of step. */
        private final List<Map<Phase, Integer>> stays = new ArrayList<>();

        private final List<Map<Passage, int[]>> windows = new ArrayList<>();

        /** By mode, each phase with the inputs that may leave it as it is. */
        private final List<Set<Idling>> idling = new ArrayList<>();

        private final Set<Phase> restarting = new HashSet<>();

        /** Those in which a switch may restart the clock of a place that a fact shows. The automaton's clock must not be older than that. */
        private final Set<Phase> showingTimers = new HashSet<>();

        /** Those whose clock runs on through all other switches. */
        private final Set<Phase> runningOn = new HashSet<>();

        private record Idling(Phase phase, Label label) {}

        /** The label of the last visible step, and the events of the last that had any. */
        private record History(Label last, BitSet events) {}

        /** There is one object for each, which is much quicker to hash than its parts. */
        private static final class Phase {
            final BitSet facts;
            final History history;

            Phase(BitSet facts, History history) {
                this.facts = facts;
                this.history = history;
            }

            BitSet facts() {
                return facts;
            }

            Label last() {
                return history.last;
            }
        }

        /** Its label is that of its target. */
        private record Passage(Phase source, Phase target) {}

        Recorder(CoverGraph graph, InterfaceQuery query) {
            this.graph = graph;
            this.query = query;
            tags.put(histories.getFirst(), NO_LABEL);
        }

        void forgetTimes() {
            List.of(stays, windows, idling).forEach(List::clear);
            graph.net.modes().forEach(_ -> {
                idling.add(new HashSet<>());
                stays.add(new HashMap<>());
                windows.add(new HashMap<>());
            });
        }

        private int factsOf(int marking) {
            while (factsByMarking.size() <= marking) {
                graph.meter.charge(2 * Integer.BYTES);
                int index = factIndexes.computeIfAbsent(graph.factsOf(factsByMarking.size()), facts -> {
                    graph.meter.charge(SearchMeter.ENTRY_BYTES + SearchMeter.bytesOf(facts));
                    factSets.add(facts);
                    return factSets.size() - 1;
                });
                factsByMarking.add(index);
            }
            return factsByMarking.getInt(marking);
        }

        private Phase phaseOf(int marking, int tag) {
            long key = (long) factsOf(marking) << Integer.SIZE | (tag & ~RESTART);
            Phase phase = knownPhases.get(key);
            if (phase == null) {
                graph.meter.charge(2 * SearchMeter.OBJECT_BYTES);
                phase = new Phase(factSets.get(factsOf(marking)), histories.get(tag & ~RESTART));
                knownPhases.put(key, phase);
            }
            return phase;
        }

        @Override
        public boolean hasClock(int tag) {
            return true;
        }

        @Override
        public int mostZones(int tag) {
            return MANY_ZONES;
        }

        @Override
        public int tagAfter(int tag, int source, CoverMove move, int target) {
            CoverSwitch change = move.change();
            if (change != null) {
                if (change.kept().isEmpty()) {
                    return NO_LABEL | RESTART;
                }
                if (change.kept().equals(change.keptClocks())) {
                    return tag;
                }
                Arrays.stream(graph.deadlines(source).places)
                        .filter(move.restarts()::get)
                        .forEach(place -> noteRestart(place, source, phaseOf(source, tag)));
                return restarting.contains(phaseOf(source, tag)) ? tag | RESTART : tag;
            }
            if (isIdle(source, move, target) || (move.signals().isEmpty() && factsOf(source) == factsOf(target))) {
                return tag;
            }
            return RESTART
                    | tagsAfterMoves.computeIfAbsent(
                            (long) tag << Integer.SIZE | move.id(), _ -> tagAfter(histories.get(tag), move));
        }

        private void noteRestart(int place, int marking, Phase phase) {
            if (graph.net.modes().get(graph.mode(marking)).facts().contains(Logic.marked(place))) {
                showingTimers.add(phase);
            }
            if (showingTimers.contains(phase) || !runningOn.contains(phase)) {
                restarting.add(phase);
            }
        }

        /** A restart would only hide how long such a phase lasts at least. Returns whether there is any. */
        boolean letUnboundedPhasesRunOn() {
            Sets.difference(restarting, showingTimers).stream()
                    .filter(phase -> stays.stream()
                            .allMatch(own -> own.getOrDefault(phase, Automaton.UNBOUNDED) == Automaton.UNBOUNDED))
                    .forEach(runningOn::add);
            return restarting.removeAll(runningOn);
        }

        private boolean isIdle(int source, CoverMove step, int target) {
            return step.ownStart() == Start.FORCED
                    && (step.restarts().previousSetBit(graph.net.placeCount() - 1) < 0
                            || (factsOf(source) == factsOf(target)
                                    && step.signals().stream().allMatch(query.quietInputs::get)));
        }

        private int tagAfter(History before, CoverMove step) {
            graph.meter.charge(SearchMeter.OBJECT_BYTES);
            BitSet events = (BitSet) step.signals().clone();
            events.and(query.events);
            Label label = new Label(step.ownStart(), step.signals());
            return tags.computeIfAbsent(new History(label, events.isEmpty() ? before.events : events), history -> {
                histories.add(history);
                return histories.size() - 1;
            });
        }

        @Override
        public void moved(int tag, int source, CoverMove move, int target, int after, int[] moments, int rows) {
            if (move.change() == null
                    && isIdle(source, move, target)
                    && !move.signals().isEmpty()) {
                idling.get(graph.mode(source))
                        .add(new Idling(phaseOf(source, tag), new Label(Start.FORCED, move.signals())));
            } else if (move.change() == null && (after & RESTART) != 0) {
                int[] window = windows.get(graph.mode(source))
                        .computeIfAbsent(new Passage(phaseOf(source, tag), phaseOf(target, after)), _ -> {
                            graph.meter.charge(SearchMeter.ENTRY_BYTES + 4 * SearchMeter.OBJECT_BYTES);
                            return new int[] {Automaton.UNBOUNDED, 0};
                        });
                window[0] = Math.min(window[0], OpenZones.lowest(moments, rows - 1));
                window[1] = Math.max(window[1], boundOf(moments, rows));
            }
        }

        @Override
        public void reached(int tag, int marking, int[] moments, int rows) {
            Map<Phase, Integer> own = stays.get(graph.mode(marking));
            own.merge(phaseOf(marking, tag), boundOf(moments, rows), Math::max);
            if (own.size() > query.mostPhases) {
                throw CoverSearch.tooLarge();
            }
        }

        private static int boundOf(int[] moments, int rows) {
            int highest = OpenZones.highest(moments, rows, rows - 1);
            return highest < CoverNet.LONGEST_TIME ? highest : Automaton.UNBOUNDED;
        }

        /** Its order does not depend on that of the search, so an edit that changes no phase gives an equal automaton. */
        Automaton automaton() {
            List<Phase> declared = IntStream.range(0, stays.size())
                    .mapToObj(mode -> phaseOf(graph.declared(mode), NO_LABEL))
                    .toList();
            List<Phase> all = new ArrayList<>(declared);
            stays.forEach(own -> all.addAll(own.keySet()));
            List<Phase> phases = all.stream().distinct().sorted(PHASES).toList();
            BitSet restarted = new BitSet();
            restarting.stream().filter(phases::contains).forEach(phase -> restarted.set(phases.indexOf(phase)));
            return new Automaton(
                    phases.stream().map(Phase::facts).toList(),
                    restarted,
                    IntStream.range(0, stays.size())
                            .mapToObj(mode -> new Automaton.Part(
                                    phases.indexOf(declared.get(mode)),
                                    phases.stream()
                                            .map(phase -> stays.get(mode).getOrDefault(phase, Automaton.ABSENT))
                                            .toList(),
                                    arcsOf(mode, phases)))
                            .toList());
        }

        private List<Arc> arcsOf(int mode, List<Phase> phases) {
            graph.meter.tick((long) phases.size() * windows.get(mode).size());
            Stream<Arc> moving = windows.get(mode).entrySet().stream()
                    .map(entry -> new Arc(
                            phases.indexOf(entry.getKey().source()),
                            phases.indexOf(entry.getKey().target()),
                            entry.getKey().target().last(),
                            entry.getValue()[0],
                            entry.getValue()[1],
                            false));
            Stream<Arc> idle = idling.get(mode).stream()
                    .map(own -> new Arc(
                            phases.indexOf(own.phase),
                            phases.indexOf(own.phase),
                            own.label,
                            0,
                            Automaton.UNBOUNDED,
                            true));
            return Stream.concat(moving, idle)
                    .sorted(Comparator.comparingInt(Arc::source)
                            .thenComparingInt(Arc::target)
                            .thenComparing(Arc::label, LABELS))
                    .toList();
        }
    }
}

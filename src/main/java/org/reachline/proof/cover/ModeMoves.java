package org.reachline.proof.cover;

import static org.reachline.proof.cover.CoverTransition.NO_OPTION;
import static org.reachline.proof.cover.SearchMeter.ENTRY_BYTES;
import static org.reachline.proof.cover.SearchMeter.OBJECT_BYTES;
import static org.reachline.proof.cover.SearchMeter.bytesOfInts;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.Configuration;
import org.reachline.model.Location;
import org.reachline.model.Place;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;
import org.reachline.proof.cover.CoverTransition.Origin;
import org.reachline.proof.cover.CoverTransition.Start;
import org.reachline.semantics.step.ClockGuard;
import org.reachline.semantics.step.IndexedNet;

/**
 * Turns one mode of a cover into an ordinary net, and that net's steps into {@link CoverMove}s, each once.
 *
 * <p>A forced transition that may stay out of a step competes for the token of a further place with a <i>twin</i>, which does nothing.
 * Those places and the twins follow the mode's own. One thread uses it at a time.
 */
final class ModeMoves {
    /** A move may be the only one of its group. */
    private static final int BYTES_PER_GROUP = ENTRY_BYTES + 6 * OBJECT_BYTES;

    private static final int[] NO_PORTS = {};

    final IndexedNet net;
    final CoverMode mode;

    private final MarkingFields fields;
    private final SearchMeter meter;

    /** All bits of a packed marking. */
    private final long[] everything;
    /** The moves of all modes, by their ids. */
    private final List<CoverMove> all;

    private final Map<IntArrayList, CoverMove> steps = new HashMap<>();
    private final Map<List<?>, Integer> groups = new HashMap<>();
    private final Map<Set<Take>, Integer> timers = new HashMap<>();
    private final IntArrayList key = new IntArrayList();

    /** By transition, the signals that it has, and the ports whose events it sends. */
    private final BitSet[] signalsOf;

    private final BitSet[] portsOf;
    private final BitSet portsOnInterfaces = new BitSet();
    private final BitSet assumedPorts = new BitSet();

    ModeMoves(CoverNet cover, int index, MarkingFields fields, List<CoverMove> all, SearchMeter meter) {
        this.fields = fields;
        this.meter = meter;
        everything = new long[fields.words];
        Arrays.fill(everything, -1);
        this.all = all;
        mode = cover.modes().get(index);
        net = new IndexedNet(configurationOf(mode), cover.rules());
        signalsOf = indexesOf(mode.signals());
        portsOf = indexesOf(mode.ports().stream().map(CoverMode.Port::senders).toList());
        for (int port = 0; port < mode.ports().size(); port++) {
            portsOnInterfaces.set(port, mode.ports().get(port).onInterface());
            assumedPorts.set(port, mode.ports().get(port).assumption() != null);
        }
    }

    private static Configuration configurationOf(CoverMode mode) {
        List<Place> places = new ArrayList<>();
        mode.tokens().forEach(tokens -> places.add(new Place("", tokens)));
        List<Transition> transitions = new ArrayList<>();
        List<Transition> twins = new ArrayList<>();
        for (CoverTransition own : mode.transitions()) {
            List<Take> takes = new ArrayList<>();
            List<Put> puts = new ArrayList<>();
            if (own.mayStayOut()) {
                takes.add(new Take(places.size(), 1, 0, Take.INFINITY));
                puts.add(new Put(places.size(), 1));
                places.add(new Place("", 1));
                twins.add(transitionOf(own, takes, puts));
            }
            takes.addAll(0, own.takes());
            puts.addAll(own.puts());
            transitions.add(transitionOf(own, takes, puts));
        }
        transitions.addAll(twins);
        return new Configuration("", places, transitions, List.of(), List.of(), Location.NONE);
    }

    private static Transition transitionOf(CoverTransition own, List<Take> takes, List<Put> puts) {
        boolean fallsDue =
                own.start() == Start.DUE && (own.origin() == Origin.EXACT || own.origin() == Origin.DEADLINE);
        return new Transition(
                "",
                takes,
                puts,
                Logic.toGuard(own.guard()).conjuncts(),
                own.triggers(),
                own.needsAllTriggers(),
                own.start() != Start.FORCED && !fallsDue,
                Location.NONE);
    }

    /** Returns the move of the first {@code count} transitions under a guard. */
    CoverMove step(ClockGuard guard, int[] transitions, int count) {
        key.clear();
        key.add(count);
        key.addElements(1, transitions, 0, count);
        for (int index = 0; index < guard.size(); index++) {
            key.add(guard.place(index));
            key.add((int) guard.low(index));
            key.add((int) Math.min(guard.high(index), OpenZones.INFINITE));
        }
        CoverMove move = steps.get(key);
        if (move == null) {
            move = newStep(
                    Arrays.stream(transitions, 0, count).sorted().boxed().toList(),
                    key.subList(1 + count, key.size()).toIntArray());
            meter.charge(ENTRY_BYTES + OBJECT_BYTES + bytesOfInts(key.size()));
            steps.put(key.clone(), move);
            add(move);
        }
        return move;
    }

    private void add(CoverMove move) {
        meter.charge(BYTES_PER_GROUP + move.heapBytes());
        all.add(move);
    }

    private CoverMove newStep(List<Integer> withTwins, int[] windows) {
        List<CoverTransition> own = mode.transitions();
        List<Integer> members = new ArrayList<>(withTwins.size());
        List<Integer> starters = new ArrayList<>(1);
        Int2IntMap change = new Int2IntRBTreeMap();
        BitSet touched = new BitSet();
        BitSet taken = new BitSet();
        BitSet signals = new BitSet();
        BitSet sent = new BitSet();
        for (int member : withTwins) {
            if (member < own.size()) {
                members.add(member);
                if (own.get(member).start() != Start.FORCED) {
                    starters.add(member);
                }
                for (Take take : net.transition(member).takes()) {
                    change.mergeInt(take.place(), -take.weight(), Integer::sum);
                }
                for (Put put : net.transition(member).puts()) {
                    change.mergeInt(put.place(), put.weight(), Integer::sum);
                }
                taken.or(own.get(member).inputs());
                signals.or(signalsOf[member]);
                sent.or(portsOf[member]);
            }
        }
        long[] addend = new long[fields.words];
        IntArrayList gains = new IntArrayList();
        for (Int2IntMap.Entry tokens : change.int2IntEntrySet()) {
            touched.set(tokens.getIntKey());
            if (tokens.getIntValue() != 0) {
                fields.add(addend, tokens.getIntKey(), tokens.getIntValue());
            }
            if (tokens.getIntValue() > 0) {
                gains.add(tokens.getIntKey());
                gains.add(tokens.getIntValue());
            }
        }
        BitSet intoInterfaces = (BitSet) sent.clone();
        intoInterfaces.and(portsOnInterfaces);
        sent.and(assumedPorts);
        boolean single = starters.size() == 1;
        int option = single ? optionOf(starters.getFirst()) : NO_OPTION;
        boolean natural = single && own.get(starters.getFirst()).start() == Start.DUE;
        int starter =
                natural && option == NO_OPTION && own.get(starters.getFirst()).origin() == Origin.EXACT
                        ? starters.getFirst()
                        : CoverQuery.NONE;
        return new CoverMove(
                all.size(),
                members,
                windows,
                touched,
                everything,
                addend,
                gains.toIntArray(),
                signals,
                sent.isEmpty() ? NO_PORTS : sent.stream().toArray(),
                intoInterfaces.equals(taken),
                natural,
                ownStartOf(starters),
                option,
                option == NO_OPTION ? CoverQuery.NONE : waitedPlaceOf(option),
                single && members.size() == withTwins.size()
                        ? groupOf(starters.getFirst(), option, members, windows)
                        : groups.computeIfAbsent(List.of(all.size()), _ -> groups.size()),
                starter,
                starter == CoverQuery.NONE
                        ? starter
                        : timers.computeIfAbsent(Set.of(net.timedTakes(starter)), _ -> timers.size()),
                null);
    }

    /** Returns for each transition the indexes of the sets that have it. */
    private BitSet[] indexesOf(List<List<Integer>> sets) {
        BitSet none = new BitSet();
        BitSet[] indexes = new BitSet[mode.transitions().size()];
        Arrays.fill(indexes, none);
        for (int index = 0; index < sets.size(); index++) {
            for (int member : sets.get(index)) {
                indexes[member] = indexes[member].isEmpty() ? new BitSet() : indexes[member];
                indexes[member].set(index);
            }
        }
        return indexes;
    }

    /** An exact transition is its own option. Those of the interfaces are numbered after the transitions. */
    private int optionOf(int starter) {
        CoverTransition own = mode.transitions().get(starter);
        if (own.origin() == Origin.EXACT) {
            Take[] windows = net.timedTakes(starter);
            boolean staysOpen = own.start() == Start.ANYTIME && windows.length == 1 && !windows[0].hasDeadline();
            return windows.length == 0 || staysOpen ? starter : NO_OPTION;
        }
        return own.option() == NO_OPTION ? NO_OPTION : mode.transitions().size() + own.option();
    }

    private int waitedPlaceOf(int option) {
        int ofInterface = option - mode.transitions().size();
        if (ofInterface >= 0) {
            return mode.options().get(ofInterface).waitsOn();
        }
        Take[] windows = net.timedTakes(option);
        return windows.length == 0 ? CoverQuery.NONE : windows[0].place();
    }

    private Start ownStartOf(List<Integer> starters) {
        return starters.stream()
                .map(mode.transitions()::get)
                .filter(starter -> starter.origin() != Origin.OUTER)
                .map(CoverTransition::start)
                .reduce((_, _) -> Start.SEVERAL)
                .orElse(Start.FORCED);
    }

    /** Steps of one group fall due together, and differ only in exact transitions. */
    private int groupOf(int starter, int option, List<Integer> members, int[] windows) {
        List<Integer> inexact = members.stream()
                .filter(member -> mode.transitions().get(member).origin() != Origin.EXACT)
                .toList();
        return groups.computeIfAbsent(
                List.of(
                        option,
                        mode.transitions().get(starter).start(),
                        List.of(net.timedTakes(starter)),
                        IntArrayList.wrap(windows),
                        inexact),
                _ -> groups.size());
    }

    CoverMove newSwitch(CoverNet cover, CoverSwitch change) {
        BitSet restarts = new BitSet();
        restarts.set(0, cover.placeCount());
        restarts.andNot(change.keptClocks());
        int target = change.target() == CoverSwitch.EXIT ? change.source() : change.target();
        CoverMove move = new CoverMove(
                all.size(),
                List.of(),
                new int[0],
                restarts,
                fields.bitsOf(change.kept()),
                fields.pack(target, cover.modes().get(target).tokens(), change.kept()),
                new int[0],
                new BitSet(),
                new int[0],
                true,
                false,
                Start.FORCED,
                NO_OPTION,
                CoverQuery.NONE,
                groups.computeIfAbsent(List.of(all.size()), _ -> groups.size()),
                CoverQuery.NONE,
                CoverQuery.NONE,
                change);
        add(move);
        return move;
    }
}

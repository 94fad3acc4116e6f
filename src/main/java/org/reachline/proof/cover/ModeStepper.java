package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;
import static org.reachline.proof.cover.SearchMeter.ENTRY_BYTES;
import static org.reachline.proof.cover.SearchMeter.OBJECT_BYTES;
import static org.reachline.proof.cover.SearchMeter.bytesOfInts;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Place;
import org.reachline.semantics.step.ClockGuard;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.StepRelation;

/** Finds the moves and the deadlines of one mode's markings. One thread uses it at a time. */
final class ModeStepper implements StepRelation.Visitor {
    /** Under concurrent firing, a marking with more steps than this ends the search. */
    private static final int MOST_MOVES = 4096;

    /** For the indexes of one place or transition. */
    private static final int BYTES_PER_PART = 400;

    private static final Comparator<CoverMove> BY_CHOICE = (one, other) ->
            one.option() == other.option() ? one.group() - other.group() : one.option() - other.option();

    /** The library's hash of an array gives many sparse sets of bits the same value. */
    private static final Hash.Strategy<long[]> BY_WORDS = new Hash.Strategy<>() {
        @Override
        public int hashCode(long[] words) {
            return (int) MarkingFields.hashOf(words, 0, words.length);
        }

        @Override
        public boolean equals(long @Nullable [] one, long @Nullable [] other) {
            return Arrays.equals(one, other);
        }
    };

    final ModeMoves moves;

    private final IndexedNet net;
    private final MarkingFields fields;
    private final int placeCount;
    private final ClockPlaces clocks;
    private final SearchMeter meter;
    private final StepRelation relation;
    private final EnabledStarters starters;

    /** The tokens that the relation reads. The places of the twins follow the cover's, and keep their token. */
    private final int[] tokens;

    private final CoverMove[] switches;
    private final PackedFormula[] mayBeOpen;
    private final PackedFormula urgent;

    /** By transition. A deadline has none, nor has one that has not been enabled. */
    private final @Nullable StepMemo[] memos;

    /** Sets of spontaneous transitions: those that can fire, that can be due, and that are due whenever they are enabled. */
    private final long[] firing;

    private final long[] fallingDue;
    private final long[] instant;

    /** The bits of the places with a clock that hold one token at most, and the other places with a clock. */
    private final long[] safeClockBits;

    private final int[] otherClockPlaces;
    private final Map<long[], MarkingClocks> deadlines = new Object2ObjectOpenCustomHashMap<>(BY_WORDS);
    private final long[] enabled;

    /** Tells which places with a clock are marked, which transitions can be due, and whether time is stopped. */
    private final long[] key;

    private CoverMove[] found = new CoverMove[16];
    private int foundCount;

    ModeStepper(
            CoverNet cover,
            int mode,
            MarkingFields fields,
            ClockPlaces clocks,
            List<CoverMove> all,
            SearchMeter meter) {
        this.fields = fields;
        this.clocks = clocks;
        this.meter = meter;
        placeCount = cover.placeCount();
        moves = new ModeMoves(cover, mode, fields, all, meter);
        net = moves.net;
        meter.charge((long) BYTES_PER_PART * (net.placeCount() + net.transitionCount()));
        meter.tick(cover.switches().size());
        tokens = net.configuration().places().stream().mapToInt(Place::tokens).toArray();
        relation = new StepRelation(net, (_, _) -> {});
        relation.moveTo(tokens);
        memos = new StepMemo[net.transitionCount()];
        switches = cover.switches().stream()
                .filter(change -> change.source() == mode)
                .map(change -> moves.newSwitch(cover, change))
                .toArray(CoverMove[]::new);
        mayBeOpen = Stream.of(switches)
                .map(move -> fields.compile(requireNonNull(move.change()).mayBeOpen(), meter))
                .toArray(PackedFormula[]::new);
        urgent = fields.compile(moves.mode.urgent(), meter);
        starters = new EnabledStarters(net, fields, meter);
        enabled = starters.setOf(_ -> false);
        firing = starters.setOf(
                starter -> moves.mode.transitions().get(starter).origin() != CoverTransition.Origin.DEADLINE);
        fallingDue = starters.setOf(starter -> !net.anytime(starter));
        instant = starters.setOf(net::isInstant);
        BitSet safe = new BitSet();
        IntStream.of(clocks.places).forEach(place -> safe.set(place, Long.bitCount(fields.maskOf(place)) == 1));
        safeClockBits = fields.bitsOf(safe);
        otherClockPlaces =
                IntStream.of(clocks.places).filter(place -> !safe.get(place)).toArray();
        key = new long[fields.words + enabled.length + 1];
    }

    /** Finds the moves that a packed marking has for some clock values, by option and group, and returns their number. */
    int findMoves(long[] marking) {
        foundCount = 0;
        starters.find(marking, enabled);
        if (net.concurrent()) {
            fields.unpack(marking, 0, tokens);
            extend(new int[0], enabledAmong(firing).toArray(), 0);
        } else {
            for (int word = 0; word < enabled.length; word++) {
                for (long left = enabled[word] & firing[word]; left != 0; left &= left - 1) {
                    addStepsOf(word * Long.SIZE + Long.numberOfTrailingZeros(left), marking);
                }
            }
        }
        Arrays.sort(found, 0, foundCount, BY_CHOICE);
        for (int index = 0; index < switches.length; index++) {
            if (mayBeOpen[index].holds(marking)) {
                add(switches[index]);
            }
        }
        return foundCount;
    }

    /** Returns one of the moves that were found last. */
    CoverMove found(int index) {
        return found[index];
    }

    private IntStream enabledAmong(long[] some) {
        BitSet both = BitSet.valueOf(some);
        both.and(BitSet.valueOf(enabled));
        return both.stream();
    }

    private void add(CoverMove move) {
        if (foundCount == found.length) {
            found = Arrays.copyOf(found, 2 * foundCount);
        }
        found[foundCount++] = move;
    }

    private void addStepsOf(int starter, long[] marking) {
        StepMemo memo = memos[starter];
        if (memo == null) {
            memo = new StepMemo(net, starter, fields, placeCount, meter);
            memos[starter] = memo;
        }
        CoverMove[] known = memo.get(marking);
        if (known != null) {
            for (CoverMove step : known) {
                add(step);
            }
            return;
        }
        int before = foundCount;
        fields.unpack(marking, 0, tokens);
        relation.visitSteps(new int[] {starter}, this);
        memo.put(marking, Arrays.copyOfRange(found, before, foundCount));
    }

    private void extend(int[] start, int[] others, int next) {
        for (int index = next; index < others.length; index++) {
            int[] longer = Arrays.copyOf(start, start.length + 1);
            longer[start.length] = others[index];
            int before = foundCount;
            meter.tick(longer.length);
            relation.visitSteps(longer, this);
            if (foundCount > before) {
                extend(longer, others, index + 1);
            }
        }
    }

    @Override
    public void step(ClockGuard guard, int[] transitions, int count) {
        if (foundCount >= MOST_MOVES) {
            throw CoverSearch.tooLarge();
        }
        add(moves.step(guard, transitions, count));
    }

    @Override
    public boolean wants(ClockGuard guard) {
        return true;
    }

    /** Returns the deadlines of the marking whose moves were found last. */
    MarkingClocks findDeadlines(long[] marking) {
        boolean stopped = urgent.holds(marking);
        for (int word = 0; word < enabled.length; word++) {
            stopped |= (enabled[word] & instant[word]) != 0;
        }
        for (int word = 0; word < fields.words; word++) {
            key[word] = marking[word] & safeClockBits[word];
        }
        for (int place : otherClockPlaces) {
            fields.add(key, place, Math.min(1, fields.tokens(marking, 0, place)));
        }
        for (int word = 0; word < enabled.length; word++) {
            key[fields.words + word] = stopped ? 0 : enabled[word] & fallingDue[word];
        }
        key[key.length - 1] = stopped ? 1 : 0;
        MarkingClocks known = deadlines.get(key);
        return known == null ? addDeadlines(marking, stopped) : known;
    }

    private MarkingClocks addDeadlines(long[] marking, boolean stopped) {
        MarkingClocks added = newDeadlines(
                IntStream.of(clocks.places)
                        .filter(place -> fields.tokens(marking, 0, place) > 0)
                        .toArray(),
                stopped);
        if (!stopped) {
            enabledAmong(fallingDue).forEach(starter -> added.add(net.timedTakes(starter), net.lingers(starter)));
        }
        meter.charge(ENTRY_BYTES + OBJECT_BYTES + bytesOfInts(2L * key.length) + added.heapBytes());
        deadlines.put(key.clone(), added);
        return added;
    }

    private MarkingClocks newDeadlines(int[] places, boolean urgent) {
        int[] caps = new int[places.length + 2];
        int[] stops = new int[places.length + 2];
        Arrays.fill(caps, OpenZones.INFINITE);
        stops[places.length + 1] = clocks.horizon;
        for (int row = 1; row <= places.length; row++) {
            caps[row] = moves.mode.caps().getOrDefault(places[row - 1], OpenZones.INFINITE);
            stops[row] = clocks.stops[places[row - 1]];
        }
        int[] eager = IntStream.rangeClosed(1, places.length)
                .filter(row -> caps[row] != OpenZones.INFINITE && !clocks.opensLate.get(places[row - 1]))
                .toArray();
        return new MarkingClocks(places, urgent, caps, stops, eager);
    }
}

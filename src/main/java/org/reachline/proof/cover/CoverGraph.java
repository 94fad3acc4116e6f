package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Formula;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;

/**
 * The markings of a cover that a search has met, numbered from 0, each with the edges that it has for some clock values. An edge's
 * target is added only when it is asked for, and is sorted by the {@link Symmetry}. One thread uses it at a time.
 */
final class CoverGraph {
    /** The target of an edge that has not been followed. */
    static final int UNKNOWN = -1;

    private static final int FIRST_CAPACITY = 64;
    private static final int LOOKS_PER_TICK = 16;
    private static final int SURE = 1;
    private static final int BREACH = 2;
    private static final int LATE = 4;
    private static final int FLAG_BITS = 3;

    final CoverNet net;
    final Symmetry symmetry;
    final SearchMeter meter;

    private final MemoryAccount memory;
    private final MarkingFields fields;
    private final ClockPlaces clocks;
    private final List<CoverMove> moves = new ArrayList<>();
    private final @Nullable ModeStepper[] steppers;
    private final @Nullable ModeFormulas[] formulas;
    private final int factCount;
    private final long[] candidate;
    private final int[] tokens;

    private int size;
    private long[] packed;
    /** An open hash table of the markings' numbers plus 1. */
    private int[] slots;
    /** By marking. An impossible one has no deadlines and no edges. */
    private @Nullable MarkingClocks[] deadlines = new MarkingClocks[FIRST_CAPACITY];

    private int[] firstEdges;
    /** Bit (marking * factCount + fact). */
    private long[] facts;

    private final BitSet frozen = new BitSet();

    /** By edge, its move's id with the flags below it, and its target. */
    private int[] labels;

    private int[] targets;

    /** By edge, the renaming that has sorted its target. It is empty without swaps. */
    private int[] renamings;

    CoverGraph(CoverNet net, ClockPlaces clocks, Symmetry symmetry, SearchMeter meter) {
        this.net = net;
        this.symmetry = symmetry;
        this.clocks = clocks;
        this.meter = meter;
        memory = meter.memory;
        fields = new MarkingFields(net);
        steppers = new ModeStepper[net.modes().size()];
        formulas = new ModeFormulas[steppers.length];
        tokens = new int[net.placeCount()];
        factCount = net.modes().getFirst().facts().size();
        candidate = new long[fields.words];
        packed = memory.newLongs((long) FIRST_CAPACITY * fields.words);
        slots = memory.newInts(2 * FIRST_CAPACITY);
        firstEdges = memory.newInts(FIRST_CAPACITY + 1);
        facts = memory.newLongs(factCount);
        labels = memory.newInts(FIRST_CAPACITY);
        targets = memory.newInts(FIRST_CAPACITY);
        renamings = memory.newInts(symmetry.isTrivial() ? 0 : FIRST_CAPACITY);
    }

    int size() {
        return size;
    }

    /** Returns the declared marking of a mode, which is not sorted. */
    int declared(int mode) {
        return intern(fields.pack(mode, net.modes().get(mode).tokens(), new BitSet()));
    }

    int mode(int marking) {
        return fields.mode(packed, marking * fields.words);
    }

    CoverRun.Visit visit(int marking) {
        return new CoverRun.Visit(mode(marking), unpack(marking).clone());
    }

    /** The array is reused. */
    private int[] unpack(int marking) {
        fields.unpack(packed, marking * fields.words, tokens);
        return tokens;
    }

    boolean isImpossible(int marking) {
        return deadlines[marking] == null;
    }

    MarkingClocks deadlines(int marking) {
        return requireNonNull(deadlines[marking]);
    }

    boolean holds(int fact, int marking) {
        long bit = (long) marking * factCount + fact;
        return (facts[(int) (bit >>> 6)] >>> bit & 1) != 0;
    }

    /** Works out a formula that is none of the net's facts. */
    boolean holds(Formula formula, int marking) {
        return formula.holds(unpack(marking));
    }

    BitSet factsOf(int marking) {
        BitSet own = new BitSet();
        for (int fact = 0; fact < factCount; fact++) {
            own.set(fact, holds(fact, marking));
        }
        return own;
    }

    boolean mayBeFrozen(int marking) {
        return frozen.get(marking);
    }

    /** A marking's edges are those from its first one up to the next marking's. Its steps come first, by option and group. */
    int firstEdge(int marking) {
        return firstEdges[marking];
    }

    CoverMove move(int edge) {
        return moves.get(labels[edge] >>> FLAG_BITS);
    }

    /** Whether every real state of its source can at once take that switch, or some step of that option. */
    boolean isSure(int edge) {
        return (labels[edge] & SURE) != 0;
    }

    /** Whether every real state of its source can take some step of that option, once the place that it waits on has rested long enough. */
    boolean isLate(int edge) {
        return (labels[edge] & LATE) != 0;
    }

    /** Whether it sends an event against an assumption. It then has no target. */
    boolean isBreach(int edge) {
        return (labels[edge] & BREACH) != 0;
    }

    /** Returns the assumptions that an edge breaks. */
    List<WrongArrival> breachesOf(int source, int edge) {
        List<WrongArrival> breaches = new ArrayList<>();
        for (int port : move(edge).assumedPorts()) {
            CoverMode.Arrivals assumption = requireNonNull(
                    net.modes().get(mode(source)).ports().get(port).assumption());
            BitSet values = assumption.valuesIn(unpack(source));
            if (!assumption.allowed().contains(values)) {
                breaches.add(new WrongArrival(port, values));
            }
        }
        return breaches;
    }

    int knownTarget(int edge) {
        return targets[edge];
    }

    /** Returns the number of the renaming that turns the marking behind a followed edge into its target. */
    int renaming(int edge) {
        return renamings.length == 0 ? Symmetry.IDENTITY : renamings[edge];
    }

    /** Returns where an edge leads that is no exit. */
    int follow(int source, int edge) {
        if (targets[edge] == UNKNOWN) {
            CoverMove move = move(edge);
            int at = source * fields.words;
            int[] gains = move.gains();
            for (int index = 0; index < gains.length; index += 2) {
                if ((long) fields.tokens(packed, at, gains[index]) + gains[index + 1]
                        > net.tokenLimits().get(gains[index])) {
                    throw new NoVerdictException(NoVerdictException.Reason.TOKEN_OVERFLOW, "a counter runs away");
                }
            }
            for (int word = 0; word < candidate.length; word++) {
                candidate[word] = (packed[at + word] & move.keptBits()[word]) + move.addend()[word];
            }
            if (renamings.length > 0) {
                renamings[edge] = symmetry.sort(candidate, fields);
            }
            int target = intern(candidate);
            targets[edge] = target;
        }
        return targets[edge];
    }

    private int intern(long[] words) {
        if (size == deadlines.length) {
            grow();
        }
        int slot = slotOf(words, 0);
        if (slots[slot] == 0) {
            System.arraycopy(words, 0, packed, size * words.length, words.length);
            describe(size, words);
            slots[slot] = ++size;
        }
        return slots[slot] - 1;
    }

    private int slotOf(long[] words, int at) {
        int width = fields.words;
        int slot = (int) MarkingFields.hashOf(words, at, width) & (slots.length - 1);
        while (slots[slot] != 0
                && !Arrays.equals(words, at, at + width, packed, (slots[slot] - 1) * width, slots[slot] * width)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void grow() {
        int capacity = 2 * size;
        memory.take((long) size * Integer.BYTES);
        deadlines = Arrays.copyOf(deadlines, capacity);
        packed = memory.resize(packed, (long) capacity * fields.words);
        firstEdges = memory.resize(firstEdges, capacity + 1L);
        facts = memory.resize(facts, 2L * facts.length);
        memory.free(slots);
        slots = memory.newInts(2L * capacity);
        for (int marking = 0; marking < size; marking++) {
            meter.tick(1);
            slots[slotOf(packed, marking * fields.words)] = marking + 1;
        }
    }

    private void describe(int marking, long[] words) {
        int mode = mode(marking);
        ModeFormulas formulas = formulasOf(mode);
        meter.tick(1 + (net.placeCount() + factCount) / LOOKS_PER_TICK);
        firstEdges[marking + 1] = firstEdges[marking];
        if (formulas.impossible.holds(words)) {
            return;
        }
        long bit = (long) marking * factCount;
        for (PackedFormula fact : formulas.facts) {
            facts[(int) (bit >>> 6)] |= fact.holds(words) ? 1L << bit : 0;
            bit++;
        }
        if (formulas.mayBeFrozen.holds(words)) {
            frozen.set(marking);
        }
        ModeStepper stepper = stepperOf(mode);
        for (int index = 0, count = stepper.findMoves(words); index < count; index++) {
            CoverMove move = stepper.found(index);
            if (formulas.isBreach(move, words)) {
                addEdge(marking, move, BREACH);
            } else if (move.matches()) {
                addEdge(
                        marking,
                        move,
                        !formulas.isSure(move, words) ? 0 : move.waitsOn() == CoverQuery.NONE ? SURE : LATE);
            }
        }
        deadlines[marking] = stepper.findDeadlines(words);
    }

    private ModeFormulas formulasOf(int mode) {
        ModeFormulas known = formulas[mode];
        if (known == null) {
            known = new ModeFormulas(net.modes().get(mode), fields, meter);
            formulas[mode] = known;
        }
        return known;
    }

    private void addEdge(int source, CoverMove move, int flags) {
        int edge = firstEdges[source + 1]++;
        if (edge == labels.length) {
            labels = memory.resize(labels, 2L * edge);
            targets = memory.resize(targets, 2L * edge);
            renamings = memory.resize(renamings, 2L * renamings.length);
        }
        labels[edge] = move.id() << FLAG_BITS | flags;
        targets[edge] = UNKNOWN;
    }

    private ModeStepper stepperOf(int mode) {
        ModeStepper stepper = steppers[mode];
        if (stepper == null) {
            stepper = new ModeStepper(net, mode, fields, clocks, moves, meter);
            steppers[mode] = stepper;
        }
        return stepper;
    }
}

package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;
import static org.reachline.proof.cover.SearchMeter.ENTRY_BYTES;
import static org.reachline.proof.cover.SearchMeter.OBJECT_BYTES;
import static org.reachline.proof.cover.SearchMeter.bytesOfInts;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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

    private static final Comparator<CoverMove> BY_CHOICE =
            Comparator.comparingInt(CoverMove::option).thenComparingInt(CoverMove::group);

    /** The marking that is asked about. The places of the twins follow the cover's, and keep their token. */
    final int[] marking;

    final ModeMoves moves;

    private final IndexedNet net;
    private final ClockPlaces clocks;
    private final SearchMeter meter;
    private final StepRelation relation;
    private final List<CoverMove> switches;
    /** By transition, the one step of a starter that forces nothing. */
    private final @Nullable CoverMove[] lone;

    private final Map<IntArrayList, MarkingClocks> deadlines = new HashMap<>();
    private final IntArrayList enabled = new IntArrayList();
    /** Those of the enabled transitions that can fire. */
    private final IntArrayList starters = new IntArrayList();

    private final IntArrayList key = new IntArrayList();
    private final List<CoverMove> found = new ArrayList<>();

    ModeStepper(
            CoverNet cover,
            int mode,
            MarkingFields fields,
            ClockPlaces clocks,
            List<CoverMove> all,
            SearchMeter meter) {
        this.clocks = clocks;
        this.meter = meter;
        moves = new ModeMoves(cover, mode, fields, all, meter);
        net = moves.net;
        meter.charge((long) BYTES_PER_PART * (net.placeCount() + net.transitionCount()));
        meter.tick(cover.switches().size());
        marking = net.configuration().places().stream().mapToInt(Place::tokens).toArray();
        relation = new StepRelation(net, (_, _) -> {});
        relation.moveTo(marking);
        lone = new CoverMove[net.transitionCount()];
        switches = cover.switches().stream()
                .filter(change -> change.source() == mode)
                .map(change -> moves.newSwitch(cover, change))
                .toList();
    }

    /** Returns the moves that {@link #marking} has for some clock values, by option and group. The list is reused. */
    List<CoverMove> findMoves() {
        enabled.clear();
        found.clear();
        for (int starter : net.spontaneous()) {
            if (net.isEnabled(starter, marking)) {
                enabled.add(starter);
            }
        }
        starters.clear();
        for (int index = 0; index < enabled.size(); index++) {
            if (moves.mode.transitions().get(enabled.getInt(index)).origin() != CoverTransition.Origin.DEADLINE) {
                starters.add(enabled.getInt(index));
            }
        }
        if (net.concurrent()) {
            extend(new int[0], 0);
        } else {
            for (int index = 0; index < starters.size(); index++) {
                addStepsOf(starters.getInt(index));
            }
        }
        found.sort(BY_CHOICE);
        for (CoverMove move : switches) {
            if (requireNonNull(move.change()).mayBeOpen().holds(marking)) {
                found.add(move);
            }
        }
        return found;
    }

    private void addStepsOf(int starter) {
        CoverMove known = lone[starter];
        if (known != null) {
            found.add(known);
            return;
        }
        relation.visitSteps(new int[] {starter}, this);
        if (net.startsNothingElse(starter)) {
            lone[starter] = found.getLast();
        }
    }

    private void extend(int[] start, int next) {
        for (int index = next; index < starters.size(); index++) {
            int[] longer = Arrays.copyOf(start, start.length + 1);
            longer[start.length] = starters.getInt(index);
            int before = found.size();
            meter.tick(longer.length);
            relation.visitSteps(longer, this);
            if (found.size() > before) {
                extend(longer, index + 1);
            }
        }
    }

    @Override
    public void step(ClockGuard guard, int[] transitions, int count) {
        if (found.size() == MOST_MOVES) {
            throw CoverSearch.tooLarge();
        }
        found.add(moves.step(guard, transitions, count));
    }

    @Override
    public boolean wants(ClockGuard guard) {
        return true;
    }

    /** Returns the deadlines of the marking whose moves were found last. */
    MarkingClocks findDeadlines() {
        boolean urgent = moves.mode.urgent().holds(marking);
        for (int index = 0; index < enabled.size() && !urgent; index++) {
            urgent = net.isInstant(enabled.getInt(index));
        }
        key.clear();
        for (int place : clocks.places) {
            if (marking[place] > 0) {
                key.add(place);
            }
        }
        int clockCount = key.size();
        key.add(urgent ? -1 : -2);
        for (int index = 0; index < enabled.size() && !urgent; index++) {
            if (!net.anytime(enabled.getInt(index))) {
                key.add(enabled.getInt(index));
            }
        }
        MarkingClocks known = deadlines.get(key);
        if (known == null) {
            known = newDeadlines(key.subList(0, clockCount).toIntArray(), urgent);
            for (int index = clockCount + 1; index < key.size(); index++) {
                known.add(net.timedTakes(key.getInt(index)), net.lingers(key.getInt(index)));
            }
            meter.charge(ENTRY_BYTES + OBJECT_BYTES + bytesOfInts(key.size()) + known.heapBytes());
            deadlines.put(key.clone(), known);
        }
        return known;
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

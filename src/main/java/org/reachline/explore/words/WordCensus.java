package org.reachline.explore.words;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.graph.Tally;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;

/**
 * Adds up the states that one owner has expanded, whoever holds them now, and their edges. Each state is new once, so the sums of all owners are
 * exact. They travel in a batch of their own. One thread uses it at a time.
 */
public final class WordCensus {
    private final SetGraph graph;

    // These are by configuration.
    private final long[] states;
    private final long[] edges;
    private final BitSet[] firedSteps;
    private final BitSet[] fired;
    private final boolean[] switchOnly;

    public WordCensus(SetGraph graph) {
        this.graph = graph;
        states = new long[graph.codec().nets().size()];
        edges = states.clone();
        firedSteps = new BitSet[states.length];
        fired = firedSteps.clone();
        Arrays.setAll(firedSteps, _ -> new BitSet());
        Arrays.setAll(fired, _ -> new BitSet());
        switchOnly = new boolean[states.length];
    }

    /** Each of the states has so many switches out of the task. */
    void addStates(int configuration, long count, int exits) {
        states[configuration] += count;
        edges[configuration] += count * exits;
    }

    /** See {@link Moves#step}. */
    void addEdges(int configuration, int step, long count) {
        edges[configuration] = Math.addExact(edges[configuration], count);
        if (step != Moves.SWITCH && !firedSteps[configuration].get(step)) {
            firedSteps[configuration].set(step);
            Arrays.stream(graph.transitionsOf(step)).forEach(fired[configuration]::set);
        }
    }

    void noteSwitchOnly(int configuration) {
        switchOnly[configuration] = true;
    }

    public List<Tally> tallies() {
        return IntStream.range(0, states.length)
                .mapToObj(index -> Tally.of(states[index], edges[index], fired[index].toLongArray(), switchOnly[index]))
                .toList();
    }

    boolean isEmpty() {
        return Arrays.stream(states).allMatch(count -> count == 0);
    }

    /** Its sums have gone to another owner, or are to be made again. */
    void clear() {
        Arrays.fill(states, 0);
        Arrays.fill(edges, 0);
    }

    byte[] toBatch() {
        NumberWriter out = new NumberWriter().write(0);
        tallies().forEach(tally -> tally.write(out));
        return out.toBytes();
    }

    void absorb(byte[] batch) {
        NumberReader in = new NumberReader(batch);
        in.readInt();
        for (int configuration = 0; configuration < states.length; configuration++) {
            Tally tally = Tally.read(in);
            states[configuration] += tally.weight();
            edges[configuration] =
                    Math.addExact(edges[configuration], tally.edges().longValueExact());
            fired[configuration].or(BitSet.valueOf(tally.fired()));
            switchOnly[configuration] |= tally.switchOnly();
        }
    }
}

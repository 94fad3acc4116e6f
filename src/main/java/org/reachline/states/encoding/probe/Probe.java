package org.reachline.states.encoding.probe;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.reachline.model.State;
import org.reachline.semantics.step.Nets;
import org.reachline.semantics.step.SuccessorLister;

/**
 * Visits some reachable states and notes the most tokens seen in each place. Work is counted in places copied and tests read, so the
 * results are the same on every machine. One thread uses it at a time.
 */
public final class Probe {
    /** What making one successor costs, beside copying its places. */
    private static final int EDGE_WORK = 16;

    /** A guard is mostly decided by its first tests, so this many count as one place. */
    private static final int TESTS_PER_WORK = 4;

    private static final int MAX_EDGES_IN_WALK = 1024;

    /** A walk keeps its states, up to about this many places in all. */
    private static final int MAX_PLACES_IN_WALK = 1 << 20;

    private static final int FIRST_WALK_LENGTH = 32;

    /** How strongly successive walks favour some transitions: from not at all to nearly strict priorities. */
    private static final double[] BIASES = {0, 4, 40};

    private static final int MAX_CONES = 4;

    private final Nets nets;
    private final SuccessorLister successors;
    private final int[][] maxima;

    /** For each configuration, the numbers of tests in the guards of its transitions and switches. */
    private final LongSummaryStatistics[] guards;

    /** For each configuration, the last state that set a new maximum. */
    private final Map<Integer, State> peaks = new HashMap<>();

    private final SplittableRandom random = new SplittableRandom(0);

    public Probe(Nets nets) {
        this.nets = nets;
        successors = new SuccessorLister(nets);
        guards = new LongSummaryStatistics[nets.size()];
        Arrays.setAll(guards, this::measureGuards);
        maxima = new int[nets.size()][];
        Arrays.setAll(maxima, configuration -> nets.declared(configuration).marking());
    }

    private LongSummaryStatistics measureGuards(int configuration) {
        return LongStream.concat(
                        nets.get(configuration).configuration().transitions().stream()
                                .mapToLong(transition -> transition.tests().count()),
                        nets.switchesFrom(configuration).stream()
                                .mapToLong(index -> nets.switchAt(index)
                                        .guard()
                                        .comparisons()
                                        .mapToLong(test -> Math.max(
                                                1,
                                                test.left().places().size()
                                                        + test.right().places().size()))
                                        .sum()))
                .summaryStatistics();
    }

    /** Returns the most tokens seen or declared, for each configuration and place, in fresh arrays. */
    public int[][] mostTokens() {
        return Arrays.stream(maxima).map(int[]::clone).toArray(int[][]::new);
    }

    /** Searches breadth first from some states, and returns whether it saw all that they reach. */
    public boolean exhaust(List<State> starts, long work) {
        Set<State> seen = new HashSet<>(starts);
        Deque<State> pending = new ArrayDeque<>(starts);
        starts.forEach(this::note);
        long workLeft = work;
        while (!pending.isEmpty() && workLeft > 0) {
            State state = pending.remove();
            int limit = Ints.saturatedCast(workLeft / cost(state) + 1);
            long wastedBefore = successors.wastedTries();
            List<SuccessorLister.Edge> edges = successors.of(state, limit);
            for (SuccessorLister.Edge edge : edges) {
                if (seen.add(edge.target())) {
                    note(edge.target());
                    pending.add(edge.target());
                }
            }
            workLeft -= cost(state, edges.size() + successors.wastedTries() - wastedBefore);
        }
        return workLeft > 0;
    }

    /**
     * Takes random walks of growing length from some states, and from where earlier walks ended.
     *
     * @throws NoVerdictException if that proves the task unbounded, or a place overflows
     */
    public void roam(List<State> starts, long work) {
        Pumps pumps = new Pumps(nets);
        State end = starts.getFirst();
        long workLeft = work;
        for (int round = 0; workLeft > 0; round++) {
            State start = random.nextBoolean() ? end : starts.get(random.nextInt(starts.size()));
            Walk walk = new Walk(nets, pumps, start);
            // Each length gets about the same share of the work: long walks are rare.
            int doublings = Integer.numberOfTrailingZeros(round / BIASES.length + 1);
            long length =
                    Math.min((long) FIRST_WALK_LENGTH << doublings << doublings, MAX_PLACES_IN_WALK / cost(start) + 1);
            workLeft -= walk(walk, length, BIASES[round % BIASES.length], workLeft);
            end = walk.end();
        }
    }

    /**
     * Roams the {@link Cone} of each of the few places that have gained the most tokens, with this much work for each.
     *
     * @throws NoVerdictException if that proves the task unbounded, or a place overflows
     */
    public void roamCones(long work) {
        Set<Cone> tried = new HashSet<>();
        for (Gain gain : largestGains()) {
            State peak = gain.peak();
            Cone cone = Cone.of(nets.get(peak.configuration()), gain.place());
            if (!nets.hasUrgentSwitch(peak.configuration()) && tried.add(cone) && cone.runsFreely()) {
                new Probe(cone.alone()).roam(List.of(new State(0, peak.marking(), peak.clocks())), work);
            }
        }
    }

    private record Gain(State peak, int place, int tokens) {}

    private List<Gain> largestGains() {
        return peaks.values().stream()
                .flatMap(peak -> {
                    int[] most = maxima[peak.configuration()];
                    int[] declared = nets.declared(peak.configuration()).marking();
                    return IntStream.range(0, most.length)
                            .mapToObj(place -> new Gain(peak, place, most[place] - declared[place]));
                })
                .filter(gain -> gain.tokens() > 1)
                .sorted(Comparator.comparingInt(Gain::tokens).reversed())
                .limit(MAX_CONES)
                .toList();
    }

    /** Returns the work spent, at least 1. */
    private long walk(Walk walk, long length, double bias, long work) {
        long taste = random.nextLong();
        long spent = 0;
        for (int taken = 0; taken < length && spent < work; taken++) {
            long wastedBefore = successors.wastedTries();
            List<SuccessorLister.Edge> edges = successors.some(walk.end(), MAX_EDGES_IN_WALK);
            spent += cost(walk.end(), edges.size() + 1L + successors.wastedTries() - wastedBefore);
            if (edges.isEmpty()) {
                break;
            }
            SuccessorLister.Edge edge = choose(edges, taste, bias);
            note(edge.target());
            spent += walk.follow(edge);
        }
        return spent;
    }

    /** Takes the edge that scores highest in the walk's fixed liking for its transition or switch, plus noise. */
    private SuccessorLister.Edge choose(List<SuccessorLister.Edge> edges, long taste, double bias) {
        SuccessorLister.Edge best = edges.getFirst();
        double bestScore = Double.NEGATIVE_INFINITY;
        for (SuccessorLister.Edge edge : edges) {
            double liking =
                    new SplittableRandom(taste + ((long) edge.via() << Integer.SIZE) + edge.starter()).nextDouble();
            double score = bias * liking + random.nextExponential();
            if (score > bestScore) {
                best = edge;
                bestScore = score;
            }
        }
        return best;
    }

    private void note(State state) {
        int[] most = maxima[state.configuration()];
        for (int place = 0; place < most.length; place++) {
            if (state.marking()[place] > most[place]) {
                most[place] = state.marking()[place];
                peaks.put(state.configuration(), state);
            }
        }
    }

    /** Returns the work of so many tries at an edge from a state, for which all guards are read. */
    private long cost(State state, long tries) {
        return Math.max(tries * cost(state), guards[state.configuration()].getSum() / TESTS_PER_WORK);
    }

    private long cost(State state) {
        return Math.max(state.marking().length + EDGE_WORK, guards[state.configuration()].getMax() / TESTS_PER_WORK);
    }
}

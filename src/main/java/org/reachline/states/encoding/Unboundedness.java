package org.reachline.states.encoding;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.model.State;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.probe.Probe;
import org.reachline.states.encoding.structure.Structure;

/** Tries to prove that a task has infinitely many states, by random walks that look for a self-covering sequence. */
public final class Unboundedness {
    // Work for a probe, in places copied.
    private static final long SHORT_ROAM_WORK = 500_000;
    private static final long LONG_ROAM_WORK = 20_000_000;
    private static final long CONE_ROAM_WORK = 2_000_000;

    /** Gives a number that the tokens of a place never exceed, or {@link Structure#UNKNOWN}. */
    @FunctionalInterface
    interface KnownBounds {
        long of(int configuration, int place);
    }

    private Unboundedness() {}

    /**
     * Walks from some reachable states: briefly, and then for longer if a place grows that nothing is known to bound.
     *
     * @throws org.reachline.platform.failure.NoVerdictException if that proves the task unbounded, or a place overflows
     */
    public static void check(Nets nets, List<State> starts) {
        List<Supplier<Structure>> structures = IntStream.range(0, nets.size())
                .<Supplier<Structure>>mapToObj(index -> Suppliers.memoize(() -> new Structure(nets, index)))
                .toList();
        check(
                nets,
                new Probe(nets),
                starts,
                (configuration, place) -> structures.get(configuration).get().bound(place));
    }

    /** Does the same with a probe that the caller reads afterwards. */
    static void check(Nets nets, Probe probe, List<State> starts, KnownBounds bounds) {
        probe.roam(starts, SHORT_ROAM_WORK);
        if (growsUnchecked(nets, probe.mostTokens(), bounds)) {
            roamFar(probe, starts);
        }
    }

    static void roamFar(Probe probe, List<State> starts) {
        probe.roamCones(CONE_ROAM_WORK);
        probe.roam(starts, LONG_ROAM_WORK);
    }

    private static boolean growsUnchecked(Nets nets, int[][] mostTokens, KnownBounds bounds) {
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            int[] declared = nets.declared(configuration).marking();
            for (int place = 0; place < declared.length; place++) {
                if (mostTokens[configuration][place] > Math.max(1, declared[place])
                        && bounds.of(configuration, place) > Integer.MAX_VALUE) {
                    return true;
                }
            }
        }
        return false;
    }
}

package org.reachline.encoding;

import java.util.List;
import org.reachline.encoding.probe.Probe;
import org.reachline.encoding.structure.Structure;
import org.reachline.model.State;
import org.reachline.semantics.Nets;

/** Tries to prove that a task has infinitely many states, by random walks that look for a self-covering sequence. */
public final class Unboundedness {
    // Work for a probe, in places copied.
    private static final long SHORT_ROAM_WORK = 500_000;
    private static final long LONG_ROAM_WORK = 20_000_000;
    private static final long CONE_ROAM_WORK = 2_000_000;

    private Unboundedness() {}

    /**
     * Walks from some reachable states: briefly, and then for longer if a place grows that nothing is known to bound.
     *
     * @throws org.reachline.task.NoVerdictException if that proves the task unbounded, or a place overflows
     */
    public static void check(Nets nets, List<State> starts) {
        Probe probe = new Probe(nets);
        probe.roam(starts, SHORT_ROAM_WORK);
        if (growsUnchecked(nets, probe.mostTokens())) {
            probe.roamCones(CONE_ROAM_WORK);
            probe.roam(starts, LONG_ROAM_WORK);
        }
    }

    private static boolean growsUnchecked(Nets nets, int[][] mostTokens) {
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            int[] declared = nets.declared(configuration).marking();
            Structure structure = null;
            for (int place = 0; place < declared.length; place++) {
                if (mostTokens[configuration][place] > Math.max(1, declared[place])) {
                    structure = structure == null ? new Structure(nets, configuration) : structure;
                    if (structure.bound(place) > Integer.MAX_VALUE) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}

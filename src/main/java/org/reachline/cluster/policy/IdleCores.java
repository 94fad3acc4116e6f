package org.reachline.cluster.policy;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/** Shares the cores that the {@link Allocator} has left among runs that are not due. It is a pure function, and takes all cores back that are no longer idle. */
public final class IdleCores {
    /** This part of all cores stays free for new tasks, and a run starts only if as many more are idle, so that it is not stopped again at once. */
    private static final int RESERVE_DIVISOR = 16;

    private IdleCores() {}

    /** Returns the cores of each demand, in their order. Those that are running are served first, and then the earlier ones. */
    public static int[] share(List<Demand> demands, int idleCores, Capacity all) {
        int reserve = all.cores() / RESERVE_DIVISOR;
        int left = idleCores - reserve;
        List<Integer> admitted = new ArrayList<>();
        for (boolean running : new boolean[] {true, false}) {
            for (int index = 0; index < demands.size(); index++) {
                int least = demands.get(index).coresForMemory(all);
                if (demands.get(index).running() == running && least <= (running ? left : left - reserve)) {
                    admitted.add(index);
                    left -= least;
                }
            }
        }
        int[] cores = new int[demands.size()];
        if (!admitted.isEmpty()) {
            int[] given = Allocator.allocate(
                    Lists.transform(admitted, demands::get),
                    new Capacity(idleCores - reserve, all.bytesPerCore(), all.moveMillis()));
            for (int index = 0; index < given.length; index++) {
                cores[admitted.get(index)] = given[index];
            }
        }
        return cores;
    }
}

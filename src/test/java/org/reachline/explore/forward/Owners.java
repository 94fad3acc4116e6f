package org.reachline.explore.forward;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.explore.shard.Shards;
import org.reachline.states.graph.Tally;

/** Drives some owners on the test's thread. An owner's index is its position in the list. */
public final class Owners {
    private Owners() {}

    /** Each expands once. Returns whether any had something to expand. */
    public static boolean takeTurn(List<Shards> owners) {
        boolean any = false;
        for (Shards owner : owners) {
            any |= owner.expand();
        }
        deliverAll(owners);
        return any;
    }

    public static void deliverAll(List<Shards> owners) {
        deliverAll(owners, false);
    }

    /** Batches that arrive {@code inOrder} may refer to earlier ones. */
    public static void deliverAll(List<Shards> owners, boolean inOrder) {
        List<Runnable> deliveries = new ArrayList<>();
        for (Shards owner : owners) {
            while (owner.hasOutgoing()) {
                owner.drain(new ShardExchange.Outlet() {
                    @Override
                    public void send(int receiver, byte[] batch) {
                        deliveries.add(() -> owners.get(receiver).absorb(batch));
                    }

                    @Override
                    public boolean keepsOrder() {
                        return inOrder;
                    }
                });
            }
        }
        deliveries.forEach(Runnable::run);
        if (owners.stream().anyMatch(Shards::hasOutgoing)) {
            deliverAll(owners, inOrder);
        }
    }

    /** Returns the sum over all owners and configurations. */
    public static Tally tally(List<Shards> owners) {
        List<Tally> all = new ArrayList<>();
        for (Shards owner : owners) {
            Optional<List<Tally>> tallies;
            do {
                tallies = owner.countSome();
            } while (tallies.isEmpty());
            all.addAll(tallies.get());
        }
        return all.stream().reduce(Tally::plus).orElseThrow();
    }
}

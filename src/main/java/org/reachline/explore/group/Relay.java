package org.reachline.explore.group;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Seat;
import org.reachline.explore.message.Status;

/**
 * One party's part in waves: it passes an order on over a tree, and adds up the reports. Each wave carries its own tree,
 * so the group may change from one to the next. Used by that party's thread.
 */
public final class Relay {
    private final Seat self;
    private final BiConsumer<Seat, Message> network;
    private final Map<Integer, Open> waves = new HashMap<>();

    private static final class Open {
        final Consumer<Status> then;
        Status sum = Status.NONE;
        int missing;

        Open(Consumer<Status> then) {
            this.then = then;
        }
    }

    public Relay(Seat self, BiConsumer<Seat, Message> network) {
        this.self = self;
        this.network = network;
    }

    /**
     * Sends an order to some workers, through at most {@code branches} of them. {@code then} gets the sum once they have
     * reported, and this party has {@link #add added} its own status.
     */
    public void pass(int wave, List<Seat> workers, int branches, Order order, Consumer<Status> then) {
        List<List<Seat>> subtrees = Lists.partition(workers, Math.max(1, Math.ceilDiv(workers.size(), branches)));
        Open open = new Open(then);
        open.missing = subtrees.size() + 1;
        waves.put(wave, open);
        for (List<Seat> subtree : subtrees) {
            network.accept(subtree.getFirst(), new Message.Wave(wave, self, subtree.subList(1, subtree.size()), order));
        }
    }

    /** Takes a report. One for a wave that was forgotten is dropped. */
    public void add(int wave, Status status) {
        Open open = waves.get(wave);
        if (open != null) {
            open.sum = open.sum.plus(status);
            if (--open.missing == 0) {
                waves.remove(wave);
                open.then.accept(open.sum);
            }
        }
    }

    public void forgetAll() {
        waves.clear();
    }
}

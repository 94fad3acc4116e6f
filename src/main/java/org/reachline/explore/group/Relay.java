package org.reachline.explore.group;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;

/**
 * One party's part in waves: it passes an order on over a tree, and adds up the reports. Each wave carries its own tree,
 * so the group may change from one to the next. Used by that party's thread.
 */
public final class Relay {
    private final SearchParty self;
    private final BiConsumer<SearchParty, SearchMessage> network;
    private final Map<Integer, Open> waves = new HashMap<>();

    private static final class Open {
        final Consumer<WaveReport> then;
        WaveReport sum = WaveReport.NONE;
        int missing;

        Open(Consumer<WaveReport> then) {
            this.then = then;
        }
    }

    public Relay(SearchParty self, BiConsumer<SearchParty, SearchMessage> network) {
        this.self = self;
        this.network = network;
    }

    /**
     * Sends an order to some workers, through at most {@code branches} of them. {@code then} gets the sum once they have
     * reported, and this party has {@link #add added} its own status.
     */
    public void pass(int wave, List<SearchParty> workers, int branches, WaveOrder order, Consumer<WaveReport> then) {
        List<List<SearchParty>> subtrees =
                Lists.partition(workers, Math.max(1, Math.ceilDiv(workers.size(), branches)));
        Open open = new Open(then);
        open.missing = subtrees.size() + 1;
        waves.put(wave, open);
        for (List<SearchParty> subtree : subtrees) {
            network.accept(
                    subtree.getFirst(), new SearchMessage.Wave(wave, self, subtree.subList(1, subtree.size()), order));
        }
    }

    /** Takes a report. One for a wave that was forgotten is dropped. */
    public void add(int wave, WaveReport status) {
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

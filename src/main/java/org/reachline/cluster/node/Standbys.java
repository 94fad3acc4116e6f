package org.reachline.cluster.node;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Sender;

/** The workers that have a link to this member, to be called when it comes to lead. One thread uses it. */
final class Standbys {
    private static final int MOST_WORKERS = 4_096;

    /** Ordered from the least recently heard. */
    private final SequencedMap<String, Sender> byWorker = new LinkedHashMap<>();

    void note(String worker, Sender sender) {
        byWorker.putLast(worker, sender);
        if (byWorker.size() > MOST_WORKERS) {
            byWorker.pollFirstEntry();
        }
    }

    void tellAll(Packet packet) {
        byWorker.values().forEach(sender -> sender.answer(packet));
    }
}

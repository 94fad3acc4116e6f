package org.reachline.cluster.export;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.reachline.states.part.GraphSource;

/** Passes an export's requests on to nodes, which serve no clients themselves. It calls only those that the leader has named. */
public final class StretchRelay implements GraphService {
    /** A node that is silent for this long loses its stretch to another. */
    private static final Duration TIMEOUT = StretchRequest.WAIT.plusSeconds(8);

    private final Transport transport;
    private final JobService jobs;
    private final GraphSource graphs;
    private final Map<String, Peer> nodes = new ConcurrentHashMap<>();

    public StretchRelay(Transport transport, JobService jobs, GraphSource graphs) {
        this.transport = transport;
        this.jobs = jobs;
        this.graphs = new ServedGraphs(graphs.searching(), jobs);
    }

    @Override
    public GraphSource graphs() {
        return graphs;
    }

    @Override
    public StretchReply ask(StretchRequest request) {
        if (!nodes.containsKey(request.node())) {
            jobs.status().join().nodes().forEach(node -> nodes.put(node.peer().name(), node.peer()));
        }
        Peer node = nodes.get(request.node());
        if (node == null) {
            return new StretchReply.Declined("it is not in the cluster");
        }
        PackedSources sources =
                request.ids() == null ? jobs.spec(request.job()).join().sources() : null;
        try {
            byte[] message = Cbor.write(new StretchRequest.Relayed(request, sources));
            return Cbor.read(
                    transport.call(node, Topic.EXPORT, message, TIMEOUT).join(), StretchReply.class);
        } catch (CompletionException _) {
            nodes.remove(node.name());
            return new StretchReply.Declined("it does not answer");
        }
    }
}

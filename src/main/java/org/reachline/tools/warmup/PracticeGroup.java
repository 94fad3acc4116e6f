package org.reachline.tools.warmup;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.reachline.cluster.Submission;
import org.reachline.cluster.engine.CheckingEngine;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.Assignment;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;

/**
 * The engines of a few nodes inside this process. They act as separate machines, with encrypted links on loopback and a
 * secret of their own, so their work takes the paths that a cluster's does. Used by one thread.
 */
final class PracticeGroup implements AutoCloseable {
    private final Closer parts = Closer.create();
    private final List<Assignment.Member> members = new ArrayList<>();
    private final List<CheckingEngine> engines = new ArrayList<>();
    private final PracticeTasks tasks;
    private int jobs;

    /** Each engine has the node's limit, since one with less would take the heap for too large, and shrink it. */
    PracticeGroup(int nodes, Credentials credentials, Path folder, long memoryBytes) throws IOException {
        try {
            for (int node = 0; node < nodes; node++) {
                add("practice-" + node, credentials, folder, memoryBytes);
            }
        } catch (IOException | RuntimeException failure) {
            closeParts();
            throw failure;
        }
        List<Peer> peers = members.stream().map(Assignment.Member::peer).toList();
        engines.forEach(engine -> engine.useNodes(peers, List.of()));
        tasks = new PracticeTasks(List.copyOf(members), List.copyOf(engines));
    }

    /** The last engine drives, so that it reads the first one's results over a link. */
    Engine.Driver check(Path model, CheckOptions options) {
        Submission job =
                new Submission("job-" + jobs++, PracticeTasks.OWNER, model.toString(), Sources.collect(model), options);
        return engines.getLast().drive(JobSpec.of(job), Duration.ZERO, Duration.ZERO, tasks);
    }

    @Override
    public void close() throws IOException {
        try {
            tasks.withdrawAll().join();
        } finally {
            closeParts();
        }
    }

    /** Each engine writes its last results to the others' stores, so all finish before any closes. The closer goes backwards. */
    private void closeParts() throws IOException {
        engines.forEach(engine -> parts.register(engine::close));
        engines.reversed().forEach(engine -> parts.register(engine::finishWork));
        parts.close();
    }

    private void add(String name, Credentials credentials, Path folder, long memoryBytes) throws IOException {
        NettyTransport transport = NettyTransport.alwaysEncrypted(Loopback.peer(name), credentials);
        parts.register(transport::close);
        CheckingEngine engine = new CheckingEngine(transport, folder.resolve(name), 1, memoryBytes);

        members.add(new Assignment.Member(transport.self(), 1));
        engines.add(engine);
    }
}

package org.reachline.cluster.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.worker.NodeWorker;
import org.reachline.platform.transport.Peer;

/** A worker in this process. */
record OwnWorker(NodeWorker worker, ClusterEnvironment environment) implements Worker {
    @Override
    public String release() {
        return worker.release();
    }

    @Override
    public Optional<Peer> leader() {
        return worker.leader();
    }

    @Override
    public Optional<String> misfit() {
        return worker.misfit();
    }

    @Override
    public boolean drain() {
        return worker.drain();
    }

    @Override
    public void seekIn(String catalogId, List<Peer> members) {
        worker.seekIn(catalogId, members);
    }

    @Override
    public void receive(Packet packet) {
        switch (packet) {
            case Packet.Referral referral -> worker.receive(referral);
            case Packet.NameTaken refusal -> worker.receive(refusal);
            case Packet.OtherRelease refusal -> worker.receive(refusal);
            case Packet.OtherCatalog refusal -> worker.receive(refusal);
            case Packet.Offer offer -> worker.receive(offer);
            case Packet.Orders orders -> worker.receive(orders);
            case Packet.Standby _, Packet.Seek _, Packet.Reports _, Packet.Farewell _, Packet.LeaderBrokeDown _ -> {}
        }
    }

    @Override
    public void flush() {
        worker.flush();
    }

    @Override
    public CompletableFuture<Void> pauseChecks(Duration longest) {
        return environment.pauseChecks(longest);
    }

    @Override
    public boolean hearsLeader() {
        return worker.hearsLeader();
    }

    @Override
    public boolean idle() {
        return worker.idle();
    }

    @Override
    public void beginToLeave() {
        worker.beginToLeave();
    }

    @Override
    public boolean isHandingOver() {
        return !worker.isHandedOver() && worker.expectsLeader();
    }

    @Override
    public void sayFarewell(boolean failed, BiConsumer<Peer, Packet> post) {
        worker.sayFarewell(failed, post);
    }
}

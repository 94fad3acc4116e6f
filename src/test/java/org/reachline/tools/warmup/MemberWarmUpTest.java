package org.reachline.tools.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.node.Node;
import org.reachline.cluster.node.NodeConfig;
import org.reachline.cluster.web.ApiServer;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.platform.transport.Peer;

@Timeout(120)
class MemberWarmUpTest {
    @Test
    void practiceReachesTheLeaderAndLeavesNoJob(@TempDir Path data) throws IOException {
        Peer self = Loopback.peer("member");
        ClusterFile cluster = ClusterFile.create(List.of(self));
        Node.formCatalog(cluster, data);
        try (Node node = Node.start(new NodeConfig(cluster, self, self.host(), data, 1, 64 << 20, Duration.ofDays(1)));
                ApiServer server =
                        new ApiServer(node.jobs(), cluster.credentials(), new InetSocketAddress(self.host(), 0));
                ClusterClient client = new ClusterClient(cluster.withCatalog(
                        List.of(new Peer(self.name(), self.host(), server.port() - 1, self.machine()))))) {
            assertThat(MemberWarmUp.practise(client, 0)).isTrue();
            assertThat(client.jobs(JobQuery.newest(10))).isEmpty();
        }
    }
}

package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.listing;
import static org.reachline.testing.MemoryNetwork.peer;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.transport.Peer;
import org.reachline.transport.Transport;

/** A catalog's only member comes back under its name, at another address. */
class MovedMemberTest {
    @TempDir
    Path root;

    @Test
    void aRecoveryStoresTheNewAddress() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.stop("a");
            Peer old = peer("a");
            Peer moved = new Peer("a", old.host(), old.port() + 1, old.machine());
            group.start(group.network.join(moved), listing(List.of(moved)));
            group.leader();
            Transport link = group.network.join("operator");
            Transport byAddress = Reflection.newProxy(
                    Transport.class,
                    (_, method, arguments) -> method.getName().equals("call") && arguments[0].equals(old)
                            ? CompletableFuture.failedFuture(new IOException("Connection refused"))
                            : method.invoke(link, arguments));

            new CatalogAdmin(byAddress, List.of(moved)).recover(List.of(moved), false);

            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(group.member("a").members()).containsExactly(moved);
        }
    }
}

package org.reachline.catalog;

import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.protocol.SoleRun;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers how far a catalog of one member has come, and tells it if it starts again from less. For one thread. */
final class OlderDiskWatch {
    private static final Logger LOG = LoggerFactory.getLogger(OlderDiskWatch.class);

    private final Transport transport;
    private final CatalogFolder folder;
    private @Nullable Reach seen;

    OlderDiskWatch(Transport transport, CatalogFolder folder) {
        this.transport = transport;
        this.folder = folder;
    }

    void watch(MemberStanding member) throws IOException {
        SoleRun run = member.sole();
        Roster roster = member.roster();
        if (run == null || roster == null || run.now().equals(seen)) {
            return;
        }
        // This node's folder may come from another cluster.
        Reach before = seen != null
                ? seen
                : folder.readWitnessed()
                        .filter(stored -> roster.certificates().contains(stored.certificate()))
                        .map(CatalogFolder.Witnessed::reach)
                        .orElse(null);
        if (before != null
                && !before.group().equals(run.now().group())
                && before.isBeyond(run.origin())
                && before.changedAtMillis() != run.origin().changedAtMillis()) {
            var testimony = new CatalogRequest.Testify(transport.self().name(), run.origin(), before);
            var _ = testimony.call(transport, member.node(), Census.TIMEOUT.plusMillis(member.slackMillis()));
            report(testimony);
        }
        seen = run.now();
        folder.writeWitnessed(new CatalogFolder.Witnessed(member.listing().certificate(), run.now()));
    }

    static void report(CatalogRequest.Testify testimony) {
        LOG.warn(
                "The catalog has started on an older disk, which last changed at {}, though {} saw it change at {}. The jobs and results in between are missing until a further node starts on the later disk",
                Instant.ofEpochMilli(testimony.origin().changedAtMillis()),
                testimony.witness(),
                Instant.ofEpochMilli(testimony.seen().changedAtMillis()));
    }
}

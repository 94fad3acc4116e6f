package org.reachline.catalog;

import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.RestartPermit;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link RestartPermit} that fits the members and the witnesses, during one lead. Calls block, and throw once the lead has ended. For
 * one thread at a time.
 */
final class PermitKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(PermitKeeper.class);

    /** A write needs at most one of them, and a founding without a member needs all. */
    private static final int WITNESSES = 2;

    private static final int LEAST_MEMBERS = 3;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Transport transport;
    private final Catalog.Lead lead;
    private final String catalogId;

    PermitKeeper(Transport transport, Catalog.Lead lead, String catalogId) {
        this.transport = transport;
        this.lead = lead;
        this.catalogId = catalogId;
    }

    /**
     * Replaces the permit unless it fits.
     *
     * @param plan tells which members are named, and the workers that may be witnesses
     * @param reach how far the log goes
     * @return the workers that were asked, and could not be enrolled
     */
    List<Peer> review(Group members, MemberPlan plan, boolean mayLackWitness, Reach reach) {
        if (members.members().size() < LEAST_MEMBERS) {
            withdraw();
            return List.of();
        }
        List<Peer> wanted = plan.witnesses().stream().limit(WITNESSES).toList();
        if (present()
                .filter(permit ->
                        permit.allowsFoundingOf(members) && permit.named().equals(plan.namedIfAllPresent()))
                .filter(permit -> !permit.witnesses().isEmpty() || mayLackWitness)
                .filter(permit -> permit.witnesses().size() >= wanted.size() && allAttest(permit, reach))
                .isPresent()) {
            return List.of();
        }
        withdraw();
        long number = RANDOM.nextLong();
        List<Peer> witnesses = List.copyOf(new CatalogRequest.Enrol(number, reach)
                .sendToAll(transport, wanted, Census.TIMEOUT)
                .keySet());
        if (!witnesses.isEmpty() || mayLackWitness) {
            RestartPermit permit =
                    new RestartPermit(catalogId, number, members, plan.namedIfAllPresent(), witnesses, false);
            write(permit);
            write(permit.withGrant(true));
            LOG.info(
                    "The catalog can start again without one of its members {}{}",
                    members.names(),
                    witnesses.isEmpty()
                            ? ""
                            : ", with the witnesses "
                                    + witnesses.stream()
                                            .map(Peer::name)
                                            .sorted()
                                            .toList());
        }
        return wanted.stream()
                .filter(candidate -> !witnesses.contains(candidate))
                .toList();
    }

    /** Afterwards a majority is enough for a write, and a founding needs all members. */
    void withdraw() {
        present().ifPresent(permit -> {
            // A leader that has lost its network, as at the start of a power cut, must not leave the best copy without
            // the grant.
            lead.confirm().join();
            write(permit.withGrant(false));
            lead.write(Map.of(), Set.of(RestartPermit.KEY)).join();
            LOG.info("For now the catalog needs all its members to start again");
        });
    }

    boolean hasWitnessAmong(Set<String> names) {
        return present().stream()
                .flatMap(permit -> permit.witnesses().stream())
                .anyMatch(witness -> names.contains(witness.name()));
    }

    /** A witness that also knows of the writes that did not need it objects even to images of most members. One that cannot write is found early. */
    private boolean allAttest(RestartPermit permit, Reach reach) {
        return permit.attesting(reach)
                        .sendToAll(transport, permit.witnesses(), Census.TIMEOUT)
                        .size()
                == permit.witnesses().size();
    }

    private Optional<RestartPermit> present() {
        return RestartPermit.of(lead.get(RestartPermit.KEY), catalogId);
    }

    private void write(RestartPermit permit) {
        lead.write(Map.of(RestartPermit.KEY, Cbor.write(permit)), Set.of()).join();
    }
}

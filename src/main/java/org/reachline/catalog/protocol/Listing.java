package org.reachline.catalog.protocol;

import java.util.List;
import org.reachline.platform.transport.Peer;

/**
 * What a node's connection file says of the catalog.
 *
 * @param certificate the digest of the cluster's certificate
 * @param members may be older or newer than the node's copy
 */
public record Listing(String certificate, List<Peer> members) {
    public Listing {
        members = List.copyOf(members);
    }

    /** Tells whether a node without a copy may take one from a caller, which may hold another cluster's. */
    public boolean welcomes(MemberStanding caller, Peer self) {
        return caller.roster().certificates().contains(certificate)
                || caller.invited().meets(members)
                || caller.invited().meets(List.of(self));
    }
}

package org.reachline.catalog.protocol;

import java.util.List;
import org.reachline.platform.transport.Peer;

/**
 * What a node's connection file says of the catalog. It also tells this cluster's lists from another's.
 *
 * @param certificate the digest of the cluster's certificate
 * @param members may be older or newer than the node's list
 */
public record Listing(String certificate, List<Peer> members) {
    /** What speaks for a list being this cluster's, from the least. */
    public enum Trust {
        FOREIGN,
        /** It names one of the file's members, as after {@code cluster form}, an upgrade or a change of secret. */
        PRESUMED,
        /** Its catalog has run under this certificate. */
        PROVEN
    }

    public Listing {
        members = List.copyOf(members);
    }

    public Trust trustIn(Roster list) {
        if (list.certificates().contains(certificate)) {
            return Trust.PROVEN;
        }
        return list.group().meets(members) ? Trust.PRESUMED : Trust.FOREIGN;
    }

    /** Returns the list to go on with. Of one catalog's two, that is the newer, with all that both remember. */
    public Roster choose(Roster held, Roster heard) {
        int order = trustIn(heard).compareTo(trustIn(held));
        boolean agree = held.isAkinTo(heard) || held.showsNoPast() || heard.showsNoPast();
        if (held.sharesCertificateWith(heard) || (order == 0 && agree && trustIn(held) != Trust.FOREIGN)) {
            return held.mergedWith(heard);
        }
        return order > 0 ? heard : held;
    }
}

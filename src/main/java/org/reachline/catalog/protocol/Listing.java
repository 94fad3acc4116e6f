package org.reachline.catalog.protocol;

import java.util.List;
import org.reachline.platform.transport.Peer;

/**
 * What a node's connection file says of the catalog. It also tells this cluster's lists from another's.
 *
 * @param certificate the digest of the cluster's certificate
 * @param members may be older or newer than the node's list
 * @param catalogId the {@linkplain Lineage#id id} that the last recovery wrote into the file, or else empty
 * @param clusterId the digest of the cluster's first certificate, which outlasts a change of secret. Files of releases up to 0.7.0 have the empty one.
 */
public record Listing(String certificate, List<Peer> members, String catalogId, String clusterId) {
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

    /** Describes a file that no recovery has written. */
    public Listing(String certificate, List<Peer> members) {
        this(certificate, members, Lineage.FIRST.id());
    }

    public Listing(String certificate, List<Peer> members, String catalogId) {
        this(certificate, members, catalogId, "");
    }

    /** Tells whether a list is of the catalog that the file names, or of one that replaces it. A node takes part in no other. */
    public boolean allows(Roster list) {
        return list.lineage().covers(catalogId);
    }

    public Trust trustIn(Roster list) {
        if (list.certificates().contains(certificate)) {
            return Trust.PROVEN;
        }
        boolean mayBeOwn =
                clusterId.isEmpty() || list.showsNoPast() || list.certificates().contains(clusterId);
        return mayBeOwn && list.group().meets(members) ? Trust.PRESUMED : Trust.FOREIGN;
    }

    /** Returns the list to go on with. Of one catalog's two, that is the newer, with all that both remember. Only the file moves a node to a rival. */
    public Roster choose(Roster held, Roster heard) {
        int order = trustIn(heard).compareTo(trustIn(held));
        boolean agree = held.isAkinTo(heard) || held.showsNoPast() || heard.showsNoPast();
        if (held.sharesCertificateWith(heard) || (order == 0 && agree && trustIn(held) != Trust.FOREIGN)) {
            if (held.lineage().isRivalOf(heard.lineage())) {
                return allows(heard) && !allows(held) ? heard : held;
            }
            return held.mergedWith(heard);
        }
        return order > 0 ? heard : held;
    }
}

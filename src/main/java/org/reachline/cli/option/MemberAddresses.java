package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.List;
import org.reachline.platform.transport.Peer;

/** Reads the catalog members that a command line names as {@code [NAME=]HOST[:PORT]}. */
public final class MemberAddresses {
    private MemberAddresses() {}

    /** Refuses members whose ports collide. Each has two, one for its links and the next for HTTP. */
    public static List<Peer> parse(List<String> texts) {
        List<Peer> members = new ArrayList<>();
        for (String text : texts) {
            Peer member = parse(text);
            checkArgument(
                    member.port() > 0 && member.port() <= Identity.HIGHEST_PORT,
                    "the port of %s must be from 1 to %s",
                    member.name(),
                    Identity.HIGHEST_PORT);
            for (Peer other : members) {
                checkArgument(
                        !other.host().equalsIgnoreCase(member.host()) || Math.abs(other.port() - member.port()) > 1,
                        "%s and %s are both on %s, so give them ports that are at least two apart",
                        other.name(),
                        member.name(),
                        member.host());
            }
            members.add(member);
        }
        return members;
    }

    private static Peer parse(String text) {
        int separator = text.indexOf('=');
        HostAndPort address = HostAndPort.fromString(text.substring(separator + 1));
        String host = address.getHost();
        String name = separator >= 0
                ? text.substring(0, separator)
                : host + (address.hasPort() ? "-" + address.getPort() : "");
        checkArgument(!name.isEmpty() && !host.isEmpty(), "'%s' is not [NAME=]HOST[:PORT]", text);
        return new Peer(name, host, address.getPortOrDefault(Identity.DEFAULT_PORT), host);
    }
}

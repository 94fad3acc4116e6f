package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import org.reachline.platform.transport.Peer;

/** Reads the catalog members that a command line names as {@code [NAME=]HOST[:PORT]}. */
public final class MemberAddresses {
    private MemberAddresses() {}

    public static Peer parse(String text) {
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

package org.reachline.platform.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;

final class SocketsTest {
    /** Only root can leave a connection half open, so this asks the kernel. Netty ignores an option that it does not know. */
    @Test
    void theKernelProbesAnIdleLinkSoonerThanAMachineRestarts() throws IOException {
        try (SocketChannel socket = SocketChannel.open()) {
            Sockets.configure(new NioSocketChannel(socket));

            assertThat(socket.getOption(StandardSocketOptions.SO_KEEPALIVE)).isTrue();
            assertThat(socket.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)).isEqualTo(3);
            assertThat(socket.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)).isEqualTo(3);
        }
    }
}

package org.reachline.platform.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

class CredentialsTest {
    private final Credentials credentials = Credentials.generate();

    @Test
    void onlyTheSecretIsAcceptedAndItIsNeverShown() {
        assertThat(credentials.accepts(credentials.secret())).isTrue();
        assertThat(credentials.accepts("")).isFalse();
        assertThat(credentials.accepts(credentials.secret().substring(1))).isFalse();
        assertThat(credentials.toString()).doesNotContain(credentials.secret(), credentials.privateKey());
    }

    @Test
    void aClientTrustsItsOwnClusterUnderAnyHostNameAndNoOther() throws IOException {
        assertThat(greet(credentials)).isEqualTo('!');
        assertThatThrownBy(() -> greet(Credentials.generate()))
                .isInstanceOf(SSLException.class)
                .hasMessageContaining("another cluster");
    }

    @Test
    void aDamagedCertificateIsNamed() {
        Credentials damaged = new Credentials(credentials.secret(), "AAAA", credentials.privateKey());
        assertThatThrownBy(damaged::clientContext).hasMessage("the cluster's certificate or its key is damaged");
    }

    private int greet(Credentials ofClient) throws IOException {
        try (ServerSocket server = credentials
                        .serverContext()
                        .getServerSocketFactory()
                        .createServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ExecutorService thread = Executors.newSingleThreadExecutor();
                var client = (SSLSocket) ofClient.clientContext()
                        .getSocketFactory()
                        .createSocket(server.getInetAddress(), server.getLocalPort())) {
            var _ = thread.submit(() -> {
                try (Socket accepted = server.accept()) {
                    accepted.getOutputStream().write('!');
                    return accepted.getInputStream().read();
                }
            });
            SSLParameters https = client.getSSLParameters();
            https.setEndpointIdentificationAlgorithm("HTTPS");
            client.setSSLParameters(https);
            return client.getInputStream().read();
        }
    }
}

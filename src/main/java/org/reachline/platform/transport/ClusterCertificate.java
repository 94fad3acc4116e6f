package org.reachline.platform.transport;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** The decoded certificate and key of a cluster's credentials. Throws IllegalArgumentException if they are damaged. */
final class ClusterCertificate {
    static final String PROTOCOL = "TLSv1.3";

    private final X509Certificate certificate;
    private final String encodedKey;

    ClusterCertificate(Credentials credentials) {
        encodedKey = credentials.privateKey();
        try {
            certificate = (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(
                            new ByteArrayInputStream(Base64.getDecoder().decode(credentials.certificate())));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw damaged(e);
        }
    }

    static void loadProviders() {
        try {
            var _ = CertificateFactory.getInstance("X.509");
            var _ = KeyFactory.getInstance("EC");
            SSLContext context = SSLContext.getInstance(PROTOCOL);
            context.init(null, new TrustManager[0], null);
            var _ = context.getDefaultSSLParameters();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks " + PROTOCOL, e);
        }
    }

    X509Certificate certificate() {
        return certificate;
    }

    /** Is decoded only on demand, since a client has none. */
    PrivateKey key() {
        try {
            return KeyFactory.getInstance("EC")
                    .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(encodedKey)));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw damaged(e);
        }
    }

    SSLContext serverContext() {
        try {
            char[] noPassword = {};
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            store.setKeyEntry("cluster", key(), noPassword, new Certificate[] {certificate});
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(store, noPassword);
            SSLContext context = SSLContext.getInstance(PROTOCOL);
            context.init(keys.getKeyManagers(), new TrustManager[] {new PinnedTrust(certificate)}, null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw damaged(e);
        }
    }

    SSLContext clientContext() {
        try {
            SSLContext context = SSLContext.getInstance(PROTOCOL);
            context.init(null, new TrustManager[] {new PinnedTrust(certificate)}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw damaged(e);
        }
    }

    private static IllegalArgumentException damaged(Exception cause) {
        return new IllegalArgumentException("the cluster's certificate or its key is damaged", cause);
    }
}

package org.reachline.platform.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.zip.ZipFile;

/** The version of this program, such as {@code 0.3.0+3fa41c07}. The part after the plus tells builds apart. */
public final class Release {
    private static final String UNPACKED = "development";
    private static final Supplier<String> VERSION = Suppliers.memoize(Release::read);

    /** Tells builds apart by their classes under {@code states} alone. */
    private static final Supplier<String> PACKING = Suppliers.memoize(() -> digestOwnJar("org/reachline/states/"));

    private Release() {}

    public static String version() {
        return VERSION.get();
    }

    /** Is the same for two builds that have the same code for holding and packing states. */
    public static String packing() {
        return PACKING.get();
    }

    /** Digests the names and checksums in a folder of a jar, so the same code gives the same build whenever it was packed. */
    static String build(Path jar, String folder) throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        try (ZipFile entries = new ZipFile(jar.toFile())) {
            entries.stream()
                    .filter(entry -> entry.getName().startsWith(folder))
                    .sorted(Comparator.comparing(entry -> entry.getName()))
                    .forEach(entry -> hasher.putString(entry.getName(), UTF_8).putLong(entry.getCrc()));
        }
        return hasher.hash().toString().substring(0, 8);
    }

    private static String read() {
        return isPacked() ? Release.class.getPackage().getImplementationVersion() + "+" + digestOwnJar("") : UNPACKED;
    }

    private static boolean isPacked() {
        return Release.class.getPackage().getImplementationVersion() != null;
    }

    private static String digestOwnJar(String folder) {
        try {
            URL jar = Release.class.getProtectionDomain().getCodeSource().getLocation();
            return isPacked() ? build(Path.of(jar.toURI()), folder) : UNPACKED;
        } catch (IOException | URISyntaxException e) {
            throw new IllegalStateException("cannot read this program's own jar", e);
        }
    }
}

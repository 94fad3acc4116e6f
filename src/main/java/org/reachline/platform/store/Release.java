package org.reachline.platform.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.zip.ZipFile;

/** The version of this program, such as {@code 0.3.0+3fa41c07}. The part after the plus tells builds apart. */
public final class Release {
    /**
     * The number of the rules by which models are read and judged. Raise it when a wrong pass or a wrong count is mended. Every
     * stored value and checkpoint carries it, so none of those from before is used again.
     */
    public static final int ENGINE_RULES = 9;

    private static final Supplier<String> VERSION = Suppliers.memoize(Release::read);

    private Release() {}

    public static String version() {
        return VERSION.get();
    }

    /** Digests the names and checksums in a jar, so the same code gives the same build whenever it was packed. */
    static String build(Path jar) throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        try (ZipFile entries = new ZipFile(jar.toFile())) {
            entries.stream()
                    .sorted(Comparator.comparing(entry -> entry.getName()))
                    .forEach(entry -> hasher.putString(entry.getName(), UTF_8).putLong(entry.getCrc()));
        }
        return hasher.hash().toString().substring(0, 8);
    }

    private static String read() {
        String version = Release.class.getPackage().getImplementationVersion();
        if (version == null) {
            return "development";
        }
        try {
            return version + "+"
                    + build(Path.of(Release.class
                            .getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI()));
        } catch (IOException | URISyntaxException e) {
            throw new IllegalStateException("cannot read this program's own jar", e);
        }
    }
}

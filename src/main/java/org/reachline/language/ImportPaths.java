package org.reachline.language;

import com.google.common.io.Files;

/** Works out from names alone which file an import means. */
final class ImportPaths {
    private ImportPaths() {}

    /** Returns an imported path as seen from where the importing file is named, with any {@code ..} left in. */
    static String join(String importer, String imported) {
        return imported.startsWith("/") ? imported : importer.substring(0, importer.lastIndexOf('/') + 1) + imported;
    }

    static String resolve(String importer, String imported) {
        return Files.simplifyPath(join(importer, imported));
    }
}

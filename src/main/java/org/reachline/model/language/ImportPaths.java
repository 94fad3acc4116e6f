package org.reachline.model.language;

import com.google.common.io.Files;
import java.text.Normalizer;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Name;

/** Works out from names alone which file an import means. */
final class ImportPaths {
    /** Starts the target of a link whose import has failed, and is followed by the cause. No path can hold it. */
    static final String FAULT = "\0";

    private ImportPaths() {}

    static String composed(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFC);
    }

    static ModelException failure(Name imported, String cause) {
        return imported.error("cannot import " + imported + ": " + cause);
    }

    /** Returns an imported path as seen from where the importing file is named, with any {@code ..} left in. */
    static String join(String importer, String imported) {
        return imported.startsWith("/") ? imported : importer.substring(0, importer.lastIndexOf('/') + 1) + imported;
    }

    static String resolve(String importer, String imported) {
        return Files.simplifyPath(join(importer, imported));
    }
}

package org.reachline.model.language;

import java.util.Optional;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.network.BuiltInTypes;
import org.reachline.model.language.iec.st.StLexer;

/** Checks the types that a user has declared as I/O blocks. One that is misspelt would leave the block that was meant as it is. */
public final class IoTypes {
    private IoTypes() {}

    /** Whether a name is that of a type among a model's files, or of one that is built in. */
    public static boolean isKnown(String name, Sources model) {
        String type = StLexer.simpleName(name);
        FileIndex files = new FileIndex(model);
        return BuiltInTypes.has(type)
                || model.files().keySet().stream()
                        .filter(file -> BlockTypeSearch.typeNamedBy(file).equals(Optional.of(type)))
                        .flatMap(file -> files.find(file).stream())
                        .anyMatch(file -> {
                            try {
                                return BlockOptions.namesType(name, file.blockXml(), type);
                            } catch (ModelException _) {
                                // Reading the model names the damage.
                                return true;
                            }
                        });
    }

    public static String unknown(String name) {
        return "no block has the type '%s' that is declared as I/O, or its file was not found".formatted(name);
    }
}

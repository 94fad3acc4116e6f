package org.reachline.model.language.iec.files;

import java.util.List;
import java.util.Optional;

/** Finds the other files that an IEC 61499 file needs. Each root that it returns has passed {@link FileSchema}. */
public interface TypeFiles {
    /** Returns the root of the file that defines the {@code Type} of a block, a subapplication or an adapter. */
    Optional<XmlNode> typeOf(XmlNode user);

    /** Returns the roots of the files whose global constants the file of an element may name. */
    List<XmlNode> constantsFor(XmlNode user);

    /** Whether a package or group that the file of an element imports whole is known to exist, even if the model uses none of its files. */
    boolean isFound(String imported, XmlNode user);

    /** Returns what names mean in the file of an element. */
    NameScope scopeOf(XmlNode user);
}

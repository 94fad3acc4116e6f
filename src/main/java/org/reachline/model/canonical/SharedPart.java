package org.reachline.model.canonical;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;

/**
 * What many claims of a task may have in common: their {@code fair} and {@code rare} lines, or a local property's formula for all
 * configurations. The task holds it once, and a claim names it by its digest. So a claim's bytes do not depend on the others.
 */
record SharedPart(HashCode digest, byte[] bytes) {
    static SharedPart of(byte[] bytes) {
        return new SharedPart(Hashing.sha256().hashBytes(bytes), bytes);
    }
}

/** Compiles the Structured Text of IEC 61131-3 to code that runs on variables whose values are found out only when they matter. */
package org.reachline.model.language.iec.st;

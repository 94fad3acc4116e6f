/** The XML files of IEC 61499 as trees, the way to the types that they name, and what the user says about them besides. */
package org.reachline.model.language.iec.files;

/** Runs a controller by the rules of 4diac FORTE, and splits each of its reactions into cases. */
package org.reachline.model.language.iec.run;

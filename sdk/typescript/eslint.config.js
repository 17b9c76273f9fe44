// ESLint runs from the top of the repository, so that it reaches the examples too. See ../sdk.mk.
import js from "@eslint/js";
import {defineConfig} from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

export default defineConfig(
  {ignores: ["**/dist/"]},
  js.configs.recommended,
  {languageOptions: {globals: globals.node}},
  {files: ["**/*.mts"], extends: [typescript.configs.strict]},
  {
    files: ["**/*.ts"],
    extends: [typescript.configs.strictTypeChecked],
    languageOptions: {parserOptions: {projectService: true, tsconfigRootDir: import.meta.dirname}},
    rules: {"@typescript-eslint/restrict-template-expressions": ["error", {allowNumber: true}]},
  },
);
